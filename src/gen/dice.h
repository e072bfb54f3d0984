#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

// SplitMix64 (Steele, Lea, Flood, 2014). Unlike the standard distributions, it draws the same numbers
// with every compiler and library.
class Dice {
 public:
  // Each pair of seed and topic starts a sequence of its own.
  Dice(uint64_t seed, uint64_t topic) : state_(mix(mix(seed) + topic)) {}

  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t limit) {
    return static_cast<uint64_t>(static_cast<__uint128_t>(next()) * limit >> 64);
  }
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  bool one_in(uint64_t odds) { return below(odds) == 0; }
  bool chance(double share) { return static_cast<double>(next() >> 11) * 0x1p-53 < share; }

  // A rank below 2^bits. Each doubling of the rank is as likely as the last, much as in Zipf's law.
  uint64_t rank(unsigned bits) {
    const uint64_t low = uint64_t{1} << below(bits);
    return low + below(low) - 1;
  }

  template <typename Item, size_t kCount>
  const Item& pick(const std::array<Item, kCount>& items) {
    return items[below(kCount)];
  }

  // Appends characters from an alphabet of at most 256.
  void append(std::string& out, size_t count, std::string_view alphabet) {
    out.resize(out.size() + count);
    char* at = out.data() + out.size() - count;
    uint64_t bits = 0;
    for (size_t i = 0; i < count; ++i, bits >>= 16) {
      if (i % 4 == 0) bits = next();
      at[i] = alphabet[(bits & 0xffff) * alphabet.size() >> 16];
    }
  }

 private:
  static uint64_t mix(uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  uint64_t state_;
};

}  // namespace prefixsort
