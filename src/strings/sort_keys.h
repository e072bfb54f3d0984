#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "strings/entry.h"

namespace prefixsort {

// A key's place in a text. The word comes last, where a vector sort expects it.
struct alignas(16) KeyRef {
  uint32_t offset;
  uint32_t length;
  uint64_t word;  // scratch while sorting; afterwards the LCP with the key before
};

// This many bytes after the last key of a text must be readable.
constexpr size_t kTextPaddingBytes = 128;

// Sorts keys bytewise, in place, and leaves each one's LCP in its `word`.
void sort_keys(const char* text, std::span<KeyRef> keys);

// A cursor over the result of `sort_keys`. It gives a repeated key once, with its count.
class SortedKeyCursor {
 public:
  SortedKeyCursor(const char* text, std::span<const KeyRef> keys)
      : text_(text), at_(keys.data()), end_(keys.data() + keys.size()) {}

  bool next() {
    if (at_ == end_) return false;
    if (end_ - at_ > kAheadKeys) {
      const char* const ahead = text_ + at_[kAheadKeys].offset;
      const size_t length = at_[kAheadKeys].length;
      for (size_t at = 0; at < 256; at += 64) __builtin_prefetch(ahead + std::min(at, length));
      if (length > 192) {
        for (size_t at = 256; at < 640; at += 64) __builtin_prefetch(ahead + std::min(at, length));
      }
    }
    const KeyRef* const first = at_++;
    while (at_ != end_ && at_->word == at_->length) ++at_;
    entry_ = {{text_ + first->offset, first->length},
              static_cast<uint32_t>(first->word),
              static_cast<uint64_t>(at_ - first)};
    return true;
  }

  const Entry& entry() const { return entry_; }

  // The entry's distinguishing prefix among these keys.
  size_t distinguishing_bytes() const {
    if (entry_.count > 1) return entry_.key.size();
    const size_t next_lcp = at_ == end_ ? 0 : at_->word;
    return std::min(entry_.key.size(), 1 + std::max<size_t>(entry_.lcp, next_lcp));
  }

 private:
  static constexpr ptrdiff_t kAheadKeys = 16;

  const char* text_;
  const KeyRef* at_;
  const KeyRef* end_;
  Entry entry_;
};

}  // namespace prefixsort
