#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "input/line_reader.h"
#include "sorter/file_names.h"

namespace prefixsort {

// A list of files that several readers work through together. It must outlive them.
class SharedInput {
 public:
  // As in `open_files`, one that cannot be read throws at once.
  explicit SharedInput(const FileNames& names);

  // The size on disk, if all inputs are regular files.
  std::optional<uint64_t> expected_bytes() const { return expected_bytes_; }
  // Each file goes to whichever reader asks first.
  InputPieces pieces();

 private:
  std::mutex mutex_;
  FileNames::Reader names_;
  bool took_standard_input_ = false;
  std::optional<uint64_t> expected_bytes_ = 0;
};

}  // namespace prefixsort
