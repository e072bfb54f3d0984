#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/key_file.h"
#include "sorter/run_store.h"

namespace prefixsort {

// Cuts the keys of some runs into ranges of about equal size, on demand, by merging the first keys of
// their blocks. It holds one key a run. Thread-safe.
class RangePlanner {
 public:
  struct Range {
    uint64_t number;
    std::string from;
    std::optional<std::string> to;
    std::vector<BlockSpan> starts;  // where each run has `from`
  };

  RangePlanner(std::span<const Run> runs, const std::deque<KeyFile>& files, uint64_t range_bytes);
  std::optional<Range> next();

 private:
  struct Sample {
    std::string key;
    size_t run;
    uint64_t block;
    uint64_t stride_blocks;
    uint64_t weight_bytes;
  };

  void push(Sample sample);
  Sample pop();

  const std::deque<KeyFile>& files_;
  uint64_t range_bytes_;
  std::mutex mutex_;
  std::vector<Sample> heap_;
  std::optional<std::string> from_ = "";
  std::vector<BlockSpan> starts_;
  uint64_t ranges_ = 0;
};

}  // namespace prefixsort
