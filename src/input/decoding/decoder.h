#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <string_view>

#include "input/decoding/compression.h"
#include "input/file_source.h"
#include "input/source.h"

namespace prefixsort {

// Unpacks a file one gzip member or zstd frame at a time. Damage throws kBadInput. The file must outlive it.
class Decoder {
 public:
  virtual ~Decoder() = default;
  // Starts the first member, or the next once `read` has returned 0. Returns false at the end of the file.
  virtual bool next_member() = 0;
  // Reads up to `size` bytes, which must be positive. Returns 0 at the member's end, and from then on.
  virtual size_t read(char* out, size_t size) = 0;
};

std::unique_ptr<Decoder> gzip_decoder(FileSource& file);
// Refuses a frame once it needs more than `max_window_bytes` of memory. `note_window`, if set, is told what
// each frame may come to need.
std::unique_ptr<Decoder> zstd_decoder(FileSource& file, uint64_t max_window_bytes,
                                      std::function<void(uint64_t)> note_window);

// All members as one stream. Any of them may have been a file of its own, so with `checks_content` each
// is refused, under the file's `name`, if it is not lines of keys.
std::unique_ptr<Source> join_members(std::unique_ptr<Decoder> decoder, std::string name, bool checks_content);

// A decoder's window on its file.
class PackedInput {
 public:
  static constexpr size_t kBytes = size_t{64} << 10;
  static constexpr size_t kPaddingBytes = 1024;

  explicit PackedInput(FileSource& file) : file_(file) {}

  std::string name() const { return file_.name(); }
  // The next bytes: at least `least_bytes`, up to kBytes, unless the file ends first. Then kPaddingBytes
  // of zeros follow them.
  std::string_view peek(size_t least_bytes = 1) {
    if (end_ - begin_ < least_bytes) refill(least_bytes);
    return {buffer_.data() + begin_, end_ - begin_};
  }
  void skip(size_t bytes) { begin_ += bytes; }

 private:
  void refill(size_t least_bytes);

  FileSource& file_;
  size_t begin_ = 0;
  size_t end_ = 0;
  std::array<char, kBytes + kPaddingBytes> buffer_;
};

}  // namespace prefixsort
