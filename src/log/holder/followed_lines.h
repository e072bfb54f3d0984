#pragma once

#include "log/holder/sorted_lines.h"

namespace prefixsort {

// One follower's lines of the log, with no gap:
//
//        floor            committed          held
//   -------|------------------|----------------|------->  positions
//   dropped   sorted, to read      in doubt
//
// Lines *in doubt* may or may not be committed by now. They are dropped if the leader changes first, since
// the next one may use their positions for others.
class FollowedLines {
 public:
  FollowedLines(LogPosition floor, size_t max_bytes)
      : sorted_(max_bytes), floor_(floor), known_(floor), held_(floor) {}

  LogPosition floor() const { return floor_; }
  LogPosition committed() const { return std::min(known_, held_); }
  LogPosition held() const { return held_; }
  // The last batch did not fit, and nothing has been dropped since.
  bool is_full() const { return is_full_; }
  size_t bytes() const { return sorted_.bytes() + doubtful_cost_; }

  // Takes a batch of all its lines between two positions, or as much as follows `held` and fits.
  void add(LogPosition after, LogPosition through, std::string_view batch);
  void note_committed(LogPosition position);
  void drop_doubtful();
  // The position must be committed.
  void drop_through(LogPosition position);

  // The last post up to `through` that has a line in doubt in the span, or 0.
  LogPosition last_doubt_in(const wal::Span& span, LogPosition through) const;
  LogCursor read(const wal::Span& span, LogPosition after, LogPosition through) const;

 private:
  struct Doubtful {
    LogPosition position = 0;
    uint64_t table = 0;
    std::string lines;
    size_t cost = 0;
    BatchPart part() const { return {position, table, lines}; }
  };

  SortedLines sorted_;
  std::deque<Doubtful> doubtful_;
  size_t doubtful_cost_ = 0;
  LogPosition floor_;
  LogPosition known_;  // to be committed; it may lie beyond `held_`
  LogPosition held_;
  bool is_full_ = false;
};

}  // namespace prefixsort
