#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "text/window.h"

namespace prefixsort::text {

// A hash table that answers from one cache line and without a branch, but only with a hint: the caller
// checks it against the real key. About one key in a hundred finds no room and is never found again, so
// the commonest should be added first.
class HintTable {
 public:
  explicit HintTable(size_t keys = 0) : size_(keys / 3 + 1), buckets_(size_) {}

  void add(uint32_t hash, uint16_t value) {
    Bucket& bucket = buckets_[home_of(hash)];
    const size_t place = std::ranges::find(bucket.checks, 0) - bucket.checks.begin();
    if (place == bucket.checks.size()) return;
    bucket.checks[place] = check_of(hash);
    bucket.values[place] = value;
  }

  // For an absent key: 0 or any other key's value.
  uint16_t hint(uint32_t hash) const {
    const Bucket& bucket = buckets_[home_of(hash)];
    const unsigned found = Window<uint8_t, uint16_t>(bucket.checks.data()).equal(check_of(hash));
    return bucket.values[std::countr_zero(found | 0x80)];
  }

  void prefetch(uint32_t hash) const { __builtin_prefetch(&buckets_[home_of(hash)]); }

  size_t memory_bytes() const { return buckets_.size() * sizeof(Bucket); }

 private:
  struct alignas(32) Bucket {
    std::array<uint16_t, 8> checks{};
    std::array<uint16_t, 8> values{};
  };

  size_t home_of(uint32_t hash) const { return uint64_t{hash} * size_ >> 32; }
  static uint16_t check_of(uint32_t hash) { return hash | 1; }

  size_t size_;
  std::vector<Bucket> buckets_;
};

}  // namespace prefixsort::text
