#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "text/vectors.h"

namespace prefixsort::text {

// Gives each of up to 50,000 keys a slot of its own, in one load and without a branch ("hash and
// displace": Pagh, 1999). Any other key gets some slot too, so the caller checks what it finds there.
class PerfectHash {
 public:
  explicit PerfectHash(std::span<const uint32_t> keys = {});

  size_t slots() const { return size_t{1} << (32 - shift_); }
  uint32_t slot(uint32_t key) const { return home_of(key) ^ moves_[bucket_of(key)]; }
  [[gnu::always_inline]] Vector slot(Vectors cpu, Vector keys) const {
    return home_of(keys) ^ cpu.gather(moves_.data(), bucket_of(keys));
  }
  // Copies what a table has in the slots of kBatch keys at most. Their count is rounded up to whole vectors.
  template <typename Entry>
  [[gnu::always_inline]] void look_up(Vectors cpu, const uint32_t* keys, size_t count, const Entry* table,
                                      Entry* found) const {
    Batch<uint32_t> slots;
    for (size_t at = 0; at < count; at += kWidth) store(bucket_of(load(keys + at)), &slots[at]);
    cpu.fetch_each(moves_.data(), slots.data(), count, slots.data());
    for (size_t at = 0; at < count; at += kWidth)
      store(home_of(load(keys + at)) ^ load(&slots[at]), &slots[at]);
    cpu.fetch_each(table, slots.data(), count, found);
  }
  size_t memory_bytes() const { return std::span(moves_).size_bytes(); }

 private:
  template <typename Key>
  [[gnu::always_inline]] Key home_of(Key key) const {
    return (key ^ key >> 15) * multiplier_ >> shift_;
  }
  template <typename Key>
  [[gnu::always_inline]] Key bucket_of(Key key) const {
    return key * multiplier_ >> (shift_ + 2);
  }
  bool place_all(std::span<const uint32_t> keys);

  uint32_t shift_;
  uint32_t multiplier_ = 0x7f4a7c15;
  std::vector<uint32_t> moves_;  // by bucket
};

}  // namespace prefixsort::text
