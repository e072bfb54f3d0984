#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/padded.h"
#include "strings/entry.h"

namespace prefixsort {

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
