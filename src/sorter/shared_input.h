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
  // Each piece goes to whichever reader asks first. Use one of the two only.
  InputPieces pieces();
  InputPieces whole_files();

 private:
  std::optional<InputPiece> next_file();
  std::optional<InputPiece> next_piece();

  std::mutex mutex_;
  FileNames::Reader names_;
  bool took_standard_input_ = false;
  std::optional<uint64_t> expected_bytes_ = 0;
  std::optional<InputPiece> rest_;  // of the file that is being cut
  uint64_t rest_end_ = 0;
};

}  // namespace prefixsort
