#pragma once

#include "input/listing/listing.h"
#include "node/tasks.h"
#include "protocol/ids.h"

namespace prefixsort {

// Decides, while a sort reads, how many of its splits go into this source: see job/planning/splits.h. It
// takes them in *steps*, for as long as the whole sort is likely to take under a minute.
class Stage {
 public:
  Stage(const pb::SortSplits& command, const Task& task, uint64_t all_bytes, unsigned threads);

  // Takes another step if the sort has read all that it took, and there is time. Counts are of splits.
  bool reaches(size_t count);
  pb::IdSet splits() const;
  uint64_t expected_bytes() const;
  // Those of the shares that it takes. A file is cut only where the stage ends. They refer to the stage.
  InputPieces pieces(const Listing& files, std::vector<uint32_t> shares, uint32_t of);

 private:
  size_t affordable_count() const;

  const Task& task_;
  const Ids splits_;
  const size_t step_;
  const double split_bytes_;
  const unsigned threads_;
  double read_ms_per_split_ = 0;  // the most seen, since pieces are taken ahead of being read
  size_t count_ = std::min(step_, splits_.size());
};

}  // namespace prefixsort
