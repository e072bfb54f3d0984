#pragma once

#include <algorithm>
#include <memory>
#include <string_view>

#include "base/padded.h"
#include "base/varint.h"

namespace prefixsort {

// Bytes that are appended a few at a time, in a loop where a string's calls and terminators would show.
// They are padded (padded.h).
class ByteBuffer {
 public:
  explicit ByteBuffer(size_t capacity = 256) { grow(capacity); }

  size_t size() const { return static_cast<size_t>(at_ - bytes_.get()); }
  bool empty() const { return size() == 0; }
  std::string_view view() const { return {bytes_.get(), size()}; }
  char& back() { return at_[-1]; }
  // Gives back the end of what `extend` gave.
  void end_at(char* end) { at_ = end; }
  void clear() { at_ = bytes_.get(); }

  // Returns where the caller must write that many more.
  [[gnu::always_inline]] char* extend(size_t bytes) {
    char* const out = room(bytes);
    at_ = out + bytes;
    return out;
  }
  [[gnu::always_inline]] void add_byte(char byte) { *extend(1) = byte; }
  [[gnu::always_inline]] void add_varint(uint64_t number) { at_ = put_varint(room(kMaxVarintBytes), number); }

 private:
  [[gnu::always_inline]] char* room(size_t bytes) {
    if (static_cast<size_t>(end_ - at_) < bytes) [[unlikely]]
      grow((2 * size()) + bytes);
    return at_;
  }

  [[gnu::noinline]] void grow(size_t capacity) {
    auto larger =
        std::make_unique_for_overwrite<char[]>(capacity + kPaddingBytes);  // NOLINT(*-avoid-c-arrays)
    at_ = std::copy(bytes_.get(), at_, larger.get());
    bytes_ = std::move(larger);
    end_ = bytes_.get() + capacity;
  }

  std::unique_ptr<char[]> bytes_;  // NOLINT(*-avoid-c-arrays): a vector would zero them first
  char* at_ = nullptr;
  char* end_ = nullptr;
};

}  // namespace prefixsort
