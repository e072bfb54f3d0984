#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace prefixsort {

// The length of the longest common prefix of two keys that are known to agree on `from` bytes.
inline size_t common_prefix(std::string_view a, std::string_view b, size_t from = 0) {
  const size_t limit = std::min(a.size(), b.size());
  size_t at = from;
  for (; at + 8 <= limit; at += 8) {
    uint64_t left = 0;
    uint64_t right = 0;
    std::memcpy(&left, a.data() + at, 8);
    std::memcpy(&right, b.data() + at, 8);
    if (left != right) return at + (static_cast<size_t>(std::countr_zero(left ^ right)) / 8);
  }
  while (at < limit && a[at] == b[at]) ++at;
  return at;
}

// A key's byte as a number, or -1 at its end, which sorts first.
inline int byte_or_end(std::string_view key, size_t at) {
  return at < key.size() ? static_cast<uint8_t>(key[at]) : -1;
}

}  // namespace prefixsort
