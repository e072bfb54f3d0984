#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <vector>

#include "exchange/fingerprints.h"
#include "sorter/pages.h"

namespace prefixsort {

// Finds keys' indexes by their fingerprints, in one cache line and nearly always without a branch that is
// hard to predict. It takes eight bytes a key.
//
// A bucket has the keys of 256 fingerprints, which are eight on average. The few that do not fit go on to the
// next, where they may be taken for another fingerprint's.
class FingerprintTable {
 public:
  struct Found {
    unsigned keys = 0;
    uint32_t index = 0;  // of one of them; if there is none, of any key
  };

  explicit FingerprintTable(uint64_t modulus) {
    buckets_.reserve((modulus >> 8) + 1);
    prefer_huge_pages(buckets_.data(), buckets_.capacity() * sizeof(Bucket));
    buckets_.resize((modulus >> 8) + 1);
  }

  void prefetch(uint64_t fingerprint) const { __builtin_prefetch(&buckets_[fingerprint >> 8]); }

  [[gnu::always_inline]] void add(uint64_t fingerprint, uint32_t index) {
    size_t at = fingerprint >> 8;
    while (buckets_[at].size == kSlots) [[unlikely]]
      at = after(at);
    Bucket& bucket = buckets_[at];
    const size_t slot = bucket.size++;
    bucket.tags[slot] = static_cast<uint8_t>(fingerprint);
    std::memcpy(&bucket.indexes[kIndexBytes * slot], &index, sizeof index);
  }

  [[gnu::always_inline]] Found find(uint64_t fingerprint) const {
    const Bucket& bucket = buckets_[fingerprint >> 8];
    if (bucket.size == kSlots) [[unlikely]] {
      Found found;
      for_each(fingerprint, [&](uint32_t index) { found = {found.keys + 1, index}; });
      return found;
    }
    const unsigned slots = bucket.slots_of(fingerprint);
    return {(slots != 0 ? 1U : 0U) + ((slots & (slots - 1)) != 0 ? 1U : 0U),
            bucket.index_at(std::countr_zero(slots | (1U << (kSlots - 1))))};
  }

  template <typename Visit>
  void for_each(uint64_t fingerprint, Visit visit) const {
    for (size_t at = fingerprint >> 8;; at = after(at)) {
      for (unsigned slots = buckets_[at].slots_of(fingerprint); slots != 0; slots &= slots - 1)
        visit(buckets_[at].index_at(std::countr_zero(slots)));
      if (buckets_[at].size < kSlots) return;
    }
  }

 private:
  static_assert(kSpareFingerprintBits == 5 && kIndexBits == 24);
  static constexpr size_t kSlots = 15;
  static constexpr size_t kIndexBytes = 3;

  struct alignas(64) Bucket {
    // A bit for each slot that has the fingerprint's low byte.
    [[gnu::always_inline]] unsigned slots_of(uint64_t fingerprint) const {
      using Bytes __attribute__((ext_vector_type(16))) = uint8_t;
      using Bits __attribute__((ext_vector_type(16))) = bool;
      Bytes bytes;
      std::memcpy(&bytes, this, sizeof bytes);
      const Bits equal = __builtin_convertvector(bytes == static_cast<uint8_t>(fingerprint), Bits);
      return __builtin_bit_cast(uint16_t, equal) & ((1U << size) - 1);
    }
    uint32_t index_at(size_t slot) const {
      uint32_t index = 0;
      std::memcpy(&index, &indexes[kIndexBytes * slot], sizeof index);
      return index % kMostHashes;
    }

    std::array<uint8_t, kSlots> tags{};
    uint8_t size = 0;
    std::array<uint8_t, (kIndexBytes * kSlots) + 1> indexes{};
  };

  size_t after(size_t at) const { return at + 1 < buckets_.size() ? at + 1 : 0; }

  std::vector<Bucket> buckets_;
};

}  // namespace prefixsort
