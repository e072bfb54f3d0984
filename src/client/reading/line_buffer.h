#pragma once

#include "client/reading/read_lines.h"

namespace prefixsort {

// Gathers lines into pieces, as `read_lines` describes them.
class LineBuffer {
 public:
  static constexpr size_t kPieceBytes = 64 << 10;

  LineBuffer(size_t bytes, WriteLines write) : bytes_(bytes), write_(std::move(write)) {}

  void add(std::string_view key, uint64_t count) {
    for (; count > 0; --count) {
      if (used_ + key.size() >= bytes_) [[unlikely]]
        flush();
      if (key.size() < bytes_) [[likely]] {
        used_ += key.copy(&text_[used_], key.size());
      } else {
        write_(key);
      }
      text_[used_++] = '\n';
    }
  }
  void flush() {
    if (used_ > 0) write_({text_.get(), std::exchange(used_, 0)});
  }

 private:
  size_t bytes_;
  WriteLines write_;
  // NOLINTNEXTLINE(*-avoid-c-arrays): pages that are never used stay untouched
  std::unique_ptr<char[]> text_ = std::make_unique_for_overwrite<char[]>(bytes_);
  size_t used_ = 0;
};

}  // namespace prefixsort
