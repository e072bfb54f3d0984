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

  // For a sort that has read the splits before this one. Whether the stage has it too.
  bool has_split(size_t index);
  pb::IdSet splits() const;
  // Bytes of text for each byte as stored, once the first lines have shown it. Thread-safe.
  void note_expansion(double expansion) { expansion_ = expansion; }
  uint64_t expected_bytes() const;  // as stored, if reading takes no time. Thread-safe
  // Those of the shares that it takes. A file is cut only where the stage ends. They refer to the stage.
  InputPieces pieces(const Listing& files, std::vector<uint32_t> shares, uint32_t of);

 private:
  void note_pace();
  size_t affordable_count(double read_ms_per_split) const;
  bool take_step();

  const Task& task_;
  const Ids splits_;
  const size_t step_;
  const double split_bytes_;
  const unsigned threads_;
  std::atomic<double> expansion_ = 1;
  int64_t began_ms_ = 0;
  double read_ms_per_split_ = 0;
  size_t count_ = std::min(step_, splits_.size());
};

}  // namespace prefixsort
