#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/ids.h"

namespace prefixsort {

struct AgedFile {
  FileKey key;
  uint64_t bytes = 0;
  int64_t age_ms = 0;  // of its last check
};

// Decides which file the scrubber reads next, and when. It touches no disk and no clock.
//
// The oldest check goes first. Reading gets the share of the time that has each file checked within a day, up
// to a twentieth, and any share that it takes to keep to seven days. A file is paid for before it is read.
class ScrubPace {
 public:
  void plan(std::vector<AgedFile> files);
  void pass_time(int64_t ms, bool is_idle);
  std::optional<FileKey> due() const;
  // Of the file that was due. One that failed may not have been read to its end.
  void note_read(double took_ms, bool has_passed);

 private:
  struct Turn : AgedFile {
    double share = 0;  // of the time, for this file and all after it to be punctual
  };
  double price_ms(uint64_t bytes) const;

  std::deque<Turn> turns_;
  int64_t since_plan_ms_ = 0;
  double credit_ms_ = 0;
  // The speed of recent checks, which load lowers. Until there are some, 100 MB/s.
  double read_bytes_ = 1e6;
  double read_ms_ = 10;
};

}  // namespace prefixsort
