#pragma once

#include <cstdint>
#include <vector>

#include "sorter/output_file.h"
#include "sorter/run_store.h"

namespace prefixsort {

struct PrintOptions {
  uint64_t memory_bytes = 0;
  size_t threads = 1;
  bool unique = false;
};

// Merges runs into lines of text. Threads take ranges of keys, so each key is merged once, by one thread.
void print_runs(std::vector<Run> runs, RunStore& store, OutputFile& output, const PrintOptions& options);

}  // namespace prefixsort
