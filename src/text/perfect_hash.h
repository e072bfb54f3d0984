#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace prefixsort::text {

// Gives each of up to 50,000 keys a slot of its own, in one load and without a branch ("hash and
// displace": Pagh, 1999). Any other key gets some slot too, so the caller checks what it finds there.
class PerfectHash {
 public:
  // A copy that can live in registers.
  struct View {
    size_t slot(uint32_t key) const {
      const uint64_t hash = key * multiplier;
      return hash >> shift ^ moves[hash >> 32 & bucket_mask];
    }

    uint64_t multiplier = 0;
    uint64_t shift = 0;
    uint64_t bucket_mask = 0;
    const uint16_t* moves = nullptr;
  };

  explicit PerfectHash(std::span<const uint32_t> keys = {});

  size_t slots() const { return size_t{1} << slot_bits_; }
  View view() const { return {multiplier_, 64 - slot_bits_, moves_.size() - 1, moves_.data()}; }
  size_t memory_bytes() const { return std::span(moves_).size_bytes(); }

 private:
  bool place_all(std::span<const uint32_t> keys);

  unsigned slot_bits_;
  uint64_t multiplier_ = 0x9e3779b97f4a7c15;
  std::vector<uint16_t> moves_;  // by bucket
};

}  // namespace prefixsort::text
