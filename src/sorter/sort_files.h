#pragma once

#include <cstdint>
#include <vector>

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
  bool unique = false;
  bool skip_header = false;
};

void sort_files(const SortOptions& options);

// These two take sorted inputs. A line out of order throws kBadInput, naming the file and line.
void merge_files(const SortOptions& options);
void check_files(const SortOptions& options);

}  // namespace prefixsort
