#pragma once

#include <algorithm>
#include <bit>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/padded.h"
#include "strings/entry.h"
#include "text/window.h"

namespace prefixsort {

// As in strings/lcp.h, but with no branch for most keys.
[[gnu::always_inline]] inline size_t common_prefix(Padded one, Padded other) {
  using Bytes = text::Window<uint16_t>;
  const size_t limit = std::min(one.size(), other.size());
  for (size_t at = 0;; at += sizeof(Bytes)) {
    const size_t same = std::countr_one(Bytes(one.data() + at).equal(Bytes(other.data() + at)));
    if (same < sizeof(Bytes) || at + same >= limit) return std::min(at + same, limit);
  }
}

// The current key of a front-coded sequence.
class KeyBuffer {
 public:
  Padded view() const { return Padded({bytes_.data(), size_}); }
  size_t longest_bytes() const { return bytes_.size(); }  // so far, or a little more

  // Keeps `lcp` bytes and puts `suffix` after them.
  template <typename Text>
  [[gnu::always_inline]] void advance(size_t lcp, const Text& suffix) {
    if (lcp > size_) [[unlikely]]
      fail(Fault::kCorrupt, "a key shares more than the key before it has");
    size_ = lcp + suffix.size();
    if (size_ + kPaddingBytes > bytes_.size()) [[unlikely]]
      grow();
    copy_text(suffix, bytes_.data() + lcp);
  }

 private:
  [[gnu::noinline]] void grow() {
    if (size_ > kMaxKeyBytes) fail(Fault::kCorrupt, "a key is longer than the limit");
    if (size_ > kMaxKeyBytes / 2) bytes_.reserve(kMaxKeyBytes + kPaddingBytes);  // not twice the limit
    bytes_.resize(size_ + kPaddingBytes);
  }

  std::vector<char> bytes_ = std::vector<char>(kPaddingBytes);
  size_t size_ = 0;
};

}  // namespace prefixsort
