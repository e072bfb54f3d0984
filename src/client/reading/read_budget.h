#pragma once

#include <atomic>
#include <cstdint>

#include "base/error.h"

namespace prefixsort {

// The memory that a client's reads may take. The defaults are for a process that does nothing else.
struct ReadBudget {
  uint32_t batch_bytes = 2 << 20;                       // of stored blocks, for each read
  size_t models = 64;                                   // for each open table, at 1 to 3 MB each
  std::atomic<int64_t> merge_bytes = int64_t{1} << 60;  // still free, for all merges of spread copies
};

// What one merge has taken of `merge_bytes`, until it ends.
class MergeShare {
 public:
  explicit MergeShare(ReadBudget& budget) : budget_(budget) {}
  MergeShare(const MergeShare&) = delete;
  MergeShare& operator=(const MergeShare&) = delete;
  ~MergeShare() { budget_.merge_bytes += taken_bytes_; }

  // Throws if that much is not free.
  void take(uint64_t bytes) {
    const auto wanted_bytes = static_cast<int64_t>(bytes);
    int64_t free_bytes = budget_.merge_bytes;
    do {
      if (free_bytes < wanted_bytes)
        fail(Fault::kFailed, "no memory is left to merge these keys; try again, or use `prefixsort cat`");
    } while (!budget_.merge_bytes.compare_exchange_weak(free_bytes, free_bytes - wanted_bytes));
    taken_bytes_ += wanted_bytes;
  }

 private:
  ReadBudget& budget_;
  int64_t taken_bytes_ = 0;
};

}  // namespace prefixsort
