#pragma once

#include <cstdint>
#include <string_view>

#include "base/checksum.h"

namespace prefixsort {

constexpr size_t kMaxKeyBytes = size_t{1} << 20;

// One key of a sorted sequence. A *cursor* is any type with `bool next()` and `const Entry& entry()`;
// it starts before its first entry, and a key stays valid until the following `next()`.
struct Entry {
  std::string_view key;
  uint32_t lcp = 0;  // exact common prefix with the entry before it; 0 for a cursor's first
  uint64_t count = 1;
};

// `lcp` is the key's longest with any other key. A repeated key counts whole.
inline size_t distinguishing_prefix(size_t length, uint64_t count, size_t lcp) {
  return count > 1 || lcp >= length ? length : lcp + 1;
}

// What a key adds to the *prefix credit*, a lower bound on D of which the plan may spend an eighth. A key
// that shares little with the one before it needs all that it earns for its own head. Its repeats are not
// sent.
inline uint64_t prefix_credit_of(const Entry& entry, size_t distinguishing_bytes) {
  return distinguishing_bytes * (entry.lcp >= 2 ? entry.count : entry.count - 1);
}

// What a multiset of keys adds up to, in any order and however it is divided.
struct Totals {
  uint64_t keys = 0;
  uint64_t bytes = 0;   // each key with one LF
  uint64_t digest = 0;  // a sum, not XOR, so that a pair of equal keys cannot vanish

  void add(std::string_view key, uint64_t count) {
    keys += count;
    bytes += (key.size() + 1) * count;
    digest += checksum(key) * count;
  }
  Totals& operator+=(const Totals& other) {
    keys += other.keys;
    bytes += other.bytes;
    digest += other.digest;
    return *this;
  }
  Totals& operator-=(const Totals& other) { return *this += {-other.keys, -other.bytes, -other.digest}; }
  bool operator==(const Totals&) const = default;
};

}  // namespace prefixsort
