#pragma once

#include <cstdint>
#include <vector>

#include "base/file.h"
#include "sorter/runs.h"

namespace prefixsort {

struct Run {
  Path path;
  uint64_t front_coded_bytes = 0;
};

// Set aside for a LineReader and its decompressor.
constexpr uint64_t kReaderMemoryBytes = 3 << 20;

// The resident memory of one KeyFileWriter with its codec, and of one KeyFileCursor.
uint64_t writer_memory_bytes(size_t block_bytes, size_t longest_key_bytes);
uint64_t cursor_memory_bytes(size_t block_bytes, size_t longest_key_bytes);

// Merges runs, and removes those merged, until at most `options.max_runs` are left.
void merge_down(std::vector<Run>& runs, size_t longest_key_bytes, const RunOptions& options);

}  // namespace prefixsort
