#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "strings/entry.h"

namespace prefixsort {

// The current key of a front-coded sequence.
class KeyBuffer {
 public:
  std::string_view view() const { return {bytes_.data(), size_}; }
  size_t longest_bytes() const { return bytes_.size(); }  // so far, or a little more

  // Keeps `lcp` bytes and puts `suffix` after them.
  [[gnu::always_inline]] void advance(size_t lcp, std::string_view suffix) {
    if (lcp > size_) [[unlikely]]
      fail(Fault::kCorrupt, "a key shares more than the key before it has");
    size_ = lcp + suffix.size();
    if (size_ > bytes_.size()) [[unlikely]]
      grow();
    std::copy(suffix.begin(), suffix.end(), bytes_.data() + lcp);
  }

 private:
  [[gnu::noinline]] void grow() {
    if (size_ > kMaxKeyBytes) fail(Fault::kCorrupt, "a key is longer than the limit");
    if (size_ > kMaxKeyBytes / 2) bytes_.reserve(kMaxKeyBytes + 64);  // not twice the limit
    bytes_.resize(size_ + 64);
  }

  std::vector<char> bytes_;
  size_t size_ = 0;
};

}  // namespace prefixsort
