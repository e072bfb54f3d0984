#pragma once

#include <cstdint>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "sorter/file_names.h"

namespace prefixsort {

constexpr uint64_t kLeastSortMemoryBytes = 24 << 20;

// Sorting on one machine. There is at least one input.
struct SortOptions {
  Path output;  // empty for standard output
  std::vector<Path> scratch_folders;
  uint64_t memory_bytes = kLeastSortMemoryBytes;  // for the whole process, less the names
  size_t threads = 1;
  size_t batch_size = SIZE_MAX;  // the most inputs to merge at once; at least 2
  bool compress_scratch = false;
  bool unique = false;
  bool skip_header = false;
};

void sort_files(const FileNames& names, const SortOptions& options);

// A line out of order. The message names its file and number.
struct Disorder : Error {
  explicit Disorder(const std::string& message) : Error(Fault::kBadInput, message) {}
};

// These two take sorted inputs, or throw Disorder.
void merge_files(const FileNames& names, const SortOptions& options);
void check_files(const FileNames& names, const SortOptions& options);

}  // namespace prefixsort
