#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "sorter/run_store.h"

namespace prefixsort {

struct MergeOptions {
  size_t max_runs = 1;
  uint64_t memory_bytes = 0;
  size_t threads = 1;
  std::function<void(uint64_t)> progress = [](uint64_t) {};
};

// Merges runs, and removes those merged, until at most `max_runs` are left.
void merge_down(std::vector<Run>& runs, RunStore& store, const MergeOptions& options);

size_t longest_key_bytes(std::span<const Run> runs);

}  // namespace prefixsort
