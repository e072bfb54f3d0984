#pragma once

#include <bit>
#include <span>
#include <vector>

#include "base/keyed_hash.h"
#include "sorter/pages.h"

namespace prefixsort {

// A multiset of hashes in 12 bytes each, which knows a hash by its place and 39 more bits. A *bucket* is a
// cache line of eight cells, which are compared at once. The 4% of hashes that do not fit go on to the next.
class HashCounts {
 public:
  static constexpr unsigned kCountBits = 24;
  static constexpr uint64_t kMostCount = (uint64_t{1} << kCountBits) - 1;

  static uint64_t bytes_for(uint64_t hashes) { return ((hashes * 3 / 16) + 1) * sizeof(Bucket); }
  explicit HashCounts(uint64_t hashes)
      : pages_(bytes_for(hashes)),
        buckets_(reinterpret_cast<Bucket*>(pages_.data()), bytes_for(hashes) / sizeof(Bucket)) {
    pages_.populate(bytes_for(hashes));
  }

  void prefetch(Hash128 hash) const { __builtin_prefetch(&buckets_[home_of(hash)], 1); }

  // Takes a new cell, even for a hash that it has. It counts up to `kMostCount`.
  [[gnu::always_inline]] void add(Hash128 hash, uint64_t count) {
    size_t at = home_of(hash);
    while (is_full(at)) [[unlikely]]
      at = after(at);
    cell(at, first_of(buckets_[at] == 0)) = tag_of(hash) + std::min(count, kMostCount);
  }

  // Takes out up to `count` copies, and returns how many it found.
  [[gnu::always_inline]] uint64_t take(Hash128 hash, uint64_t count) {
    uint64_t taken = 0;
    for (size_t at = home_of(hash); taken < count;) {
      if (const unsigned place = first_of((buckets_[at] ^ tag_of(hash)) - 1 < kMostCount); place < kCells) {
        const uint64_t here = std::min(count - taken, cell(at, place) & kMostCount);
        cell(at, place) -= here;
        taken += here;
      } else if (is_full(at)) {
        at = after(at);
      } else {
        break;
      }
    }
    return taken;
  }

  // Fits the cache. If few copies are left, it spares most hashes a look at the table.
  class Filter {
   public:
    explicit Filter(const HashCounts& table)
        : bytes_(std::bit_ceil(std::min<size_t>(table.buckets_.size() / 4, 1 << 19) + 1)) {
      for (const uint64_t cell : std::span(&table.cell(0, 0), table.buckets_.size() * kCells)) {
        if ((cell & kMostCount) != 0) [[unlikely]]
          bytes_[byte_of(cell)] |= bit_of(cell);
      }
    }
    bool may_have(Hash128 hash) const { return (bytes_[byte_of(tag_of(hash))] & bit_of(tag_of(hash))) != 0; }

   private:
    size_t byte_of(uint64_t cell) const { return (cell >> (kCountBits + 3)) & (bytes_.size() - 1); }
    static uint8_t bit_of(uint64_t cell) { return 1 << ((cell >> kCountBits) % 8); }

    std::vector<uint8_t> bytes_;
  };

 private:
  static constexpr unsigned kCells = 8;
  // A cell is a tag above a count, or 0 if it is free.
  using Bucket __attribute__((ext_vector_type(kCells), may_alias)) = uint64_t;

  [[gnu::always_inline]] static unsigned first_of(const auto& comparison) {
    using Bits __attribute__((ext_vector_type(kCells))) = bool;
    return std::countr_zero(__builtin_bit_cast(uint8_t, __builtin_convertvector(comparison, Bits)));
  }
  static uint64_t tag_of(Hash128 hash) {
    return (static_cast<uint64_t>(hash >> 64) << kCountBits) | (uint64_t{1} << 63);
  }
  size_t home_of(Hash128 hash) const {
    return static_cast<size_t>((Hash128{static_cast<uint64_t>(hash)} * buckets_.size()) >> 64);
  }
  uint64_t& cell(size_t bucket, unsigned place) const {
    return reinterpret_cast<uint64_t*>(buckets_.data())[(bucket * kCells) + place];
  }
  bool is_full(size_t bucket) const { return cell(bucket, kCells - 1) != 0; }
  size_t after(size_t bucket) const { return bucket + 1 < buckets_.size() ? bucket + 1 : 0; }

  Pages pages_;
  std::span<Bucket> buckets_;
};

}  // namespace prefixsort
