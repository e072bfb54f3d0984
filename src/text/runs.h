// Numbers and identifiers as plain digits of their radix.

#pragma once

#include <algorithm>

#include "text/bits.h"
#include "text/lexicon.h"

namespace prefixsort::text {

inline unsigned alphabet_of(uint32_t body_class) { return (body_class - kFirstRunClass) / kMostRunBytes; }
inline unsigned run_size_of(uint32_t body_class) { return (body_class - kFirstRunClass) % kMostRunBytes + 1; }

// Reads up to a group of characters more.
[[gnu::always_inline]] inline void put_run(uint32_t body_class, const char* text, BitWriter& bits) {
  with_alphabet(alphabet_of(body_class), [&]<unsigned kAlphabet>() __attribute__((always_inline)) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    for (int left = run_size_of(body_class); left > 0; left -= kRadix.group, text += kRadix.group) {
      const unsigned count = std::min<unsigned>(left, kRadix.group);
      uint32_t value = 0;
#pragma unroll
      for (unsigned i = 0; i < kRadix.group; ++i)
        value += kRadix.digits[static_cast<uint8_t>(text[i])] * kRadix.weights[i];
      const unsigned size_bits = kRadix.bits[count];
      bits.put(std::has_single_bit(kRadix.size) ? low_bits(value, size_bits) : value % kRadix.weights[count],
               size_bits);
    }
  });
}

// Writes up to a group of characters more.
[[gnu::always_inline]] inline void take_run(uint32_t body_class, BitReader& bits, char* text) {
  with_alphabet(alphabet_of(body_class), [&]<unsigned kAlphabet>() __attribute__((always_inline)) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    for (int left = run_size_of(body_class); left > 0; left -= kRadix.group) {
      const uint32_t value = bits.take(kRadix.bits[std::min<unsigned>(left, kRadix.group)]);
#pragma unroll
      for (unsigned i = 0; i < kRadix.group; ++i)
        *text++ = kRadix.characters[value / kRadix.weights[i] % kRadix.size];
    }
  });
}

}  // namespace prefixsort::text
