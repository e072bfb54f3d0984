#pragma once

#include <cstdint>
#include <vector>

#include "base/error.h"
#include "base/file.h"

namespace prefixsort {

constexpr uint64_t kLeastSortMemoryBytes = 24 << 20;

// Sorting on one machine.
struct SortOptions {
  std::vector<Path> inputs;  // at least one; "-" is standard input
  Path output;               // empty for standard output
  std::vector<Path> scratch_folders;
  uint64_t memory_bytes = kLeastSortMemoryBytes;  // for the whole process
  size_t threads = 1;
  size_t batch_size = SIZE_MAX;  // the most inputs to merge at once; at least 2
  bool compress_scratch = false;
  bool unique = false;
  bool skip_header = false;
};

void sort_files(const SortOptions& options);

// A line out of order. The message names its file and number.
struct Disorder : Error {
  explicit Disorder(const std::string& message) : Error(Fault::kBadInput, message) {}
};

// These two take sorted inputs, or throw Disorder.
void merge_files(const SortOptions& options);
void check_files(const SortOptions& options);

}  // namespace prefixsort
