// Numbers and identifiers as plain digits of their radix. The first character is the lowest digit.

#pragma once

#include <algorithm>

#include "text/bits.h"
#include "text/lexicon.h"

namespace prefixsort::text {

inline unsigned alphabet_of(uint32_t body_class) { return (body_class - kFirstRunClass) / kMostRunBytes; }
inline unsigned run_size_of(uint32_t body_class) { return (body_class - kFirstRunClass) % kMostRunBytes + 1; }

// The characters of an alphabet of 2^n, 32 at a time.
template <unsigned kAlphabet>
struct PlainDigits {
  using Bytes __attribute__((ext_vector_type(32))) = int8_t;
  using Eights __attribute__((ext_vector_type(4))) = uint64_t;
  static constexpr const Radix& kRadix = kRadixes[kAlphabet];
  static constexpr unsigned kBits = std::countr_zero(kRadix.size);

  // The low `digits` digits of each piece of `piece_bits`.
  static constexpr uint64_t mask(unsigned digits, unsigned piece_bits) {
    return ((uint64_t{1} << (digits * kBits)) - 1) * (UINT64_MAX / (UINT64_MAX >> (64 - piece_bits)));
  }
  static constexpr bool starts_stretch(unsigned digit) {
    return digit == 0 || kRadix.characters[digit] != kRadix.characters[digit - 1] + 1;
  }
  static constexpr unsigned stretch_end(unsigned digit) {
    return digit + 1 < kRadix.size && !starts_stretch(digit + 1) ? stretch_end(digit + 1) : digit + 1;
  }
  // Calls `visit(first digit, last digit)` for each stretch of consecutive characters.
  template <unsigned kFirst = 0>
  [[gnu::always_inline]] static void for_each_stretch(auto visit) {
    constexpr unsigned kEnd = stretch_end(kFirst);
    visit(int8_t{kFirst}, int8_t{kEnd - 1});
    if constexpr (kEnd < kRadix.size) for_each_stretch<kEnd>(visit);
  }

  [[gnu::always_inline]] static void put(const char* text, int count, BitWriter& bits) {
    Bytes characters;
    std::memcpy(&characters, text, sizeof characters);
    Bytes digits = 0;
    for_each_stretch([&](int8_t first, int8_t last) __attribute__((always_inline)) {
      const int8_t low = kRadix.characters[first];
      digits |= (characters >= low) & (characters <= static_cast<int8_t>(kRadix.characters[last])) &
                (characters - static_cast<int8_t>(low - first));
    });
    auto eights = __builtin_bit_cast(Eights, digits);
#pragma unroll
    for (const unsigned size : {1, 2, 4})
      eights = (eights & mask(size, 16 * size)) | (eights >> (8 * size) & mask(size, 16 * size))
                                                      << (size * kBits);
#pragma unroll
    for (int at = 0; at < 4; ++at) {
      const unsigned size_bits = kBits * std::clamp(count - (8 * at), 0, 8);
      bits.put(low_bits(eights[at], size_bits), size_bits);
    }
  }

  [[gnu::always_inline]] static void take(BitReader& bits, int count, char* text) {
    Eights eights;
#pragma unroll
    for (unsigned at = 0; at < 4; ++at) eights[at] = bits.peek(at * kBits);
    bits.skip(kBits * std::min(count, 32));
#pragma unroll
    for (const unsigned size : {4, 2, 1})
      eights = (eights & mask(size, 16 * size)) | (eights >> (size * kBits) & mask(size, 16 * size))
                                                      << (8 * size);
    const auto digits = __builtin_bit_cast(Bytes, eights);
    Bytes characters = digits;
    int8_t added = 0;
    for_each_stretch([&](int8_t first, int8_t /*last*/) __attribute__((always_inline)) {
      const auto more = static_cast<int8_t>(kRadix.characters[first] - first - added);
      characters += (digits >= first) & more;
      added = static_cast<int8_t>(added + more);
    });
    std::memcpy(text, &characters, sizeof characters);
  }
};

constexpr uint64_t kEachByte = 0x0101010101010101;

// A group of `count` characters, as a number. Reads a whole group.
template <unsigned kAlphabet>
[[gnu::always_inline]] inline uint32_t value_of_group(const char* text, unsigned count) {
  static constexpr const Radix& kRadix = kRadixes[kAlphabet];
  if constexpr (kAlphabet == kDecimal) {
    uint64_t digits = bits_at(text, 0) & (15 * kEachByte) >> (64 - (8 * std::min(count, 8U)));
    digits = (digits + (digits >> 8) * 10) & 0x00ff00ff00ff00ff;
    digits = (digits + (digits >> 16) * 100) & 0x0000ffff0000ffff;
    return digits + (digits >> 32) * 10'000 + (text[8] & 15) * (count / 9) * kRadix.weights[8];
  }
  uint32_t value = 0;
#pragma unroll
  for (unsigned i = 0; i < kRadix.group; ++i)
    value += kRadix.digits[static_cast<uint8_t>(text[i])] * kRadix.weights[i];
  return value % kRadix.weights[count];
}

template <unsigned kAlphabet>
[[gnu::always_inline]] inline void write_group(uint32_t value, char* text) {
  static constexpr const Radix& kRadix = kRadixes[kAlphabet];
  if constexpr (kAlphabet == kDecimal) {
    // Each step halves the pieces. The multipliers divide by 100 and by 10.
    uint64_t digits = value % 10'000 | uint64_t{value / 10'000 % 10'000} << 32;
    digits += (digits * 5243 >> 19 & 0x0000007f0000007f) * ((1 << 16) - 100);
    digits += (digits * 103 >> 10 & 0x000f000f000f000f) * ((1 << 8) - 10) + ('0' * kEachByte);
    std::memcpy(text, &digits, sizeof digits);
    text[8] = static_cast<char>('0' + (value / kRadix.weights[8]));
    return;
  }
#pragma unroll
  for (unsigned i = 0; i < kRadix.group; ++i)
    text[i] = kRadix.characters[value / kRadix.weights[i] % kRadix.size];
}

// Reads up to 32 characters more.
[[gnu::always_inline]] inline void put_run(unsigned alphabet, int size, const char* text, BitWriter& bits) {
  with_alphabet(alphabet, [&]<unsigned kAlphabet>() __attribute__((always_inline)) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    constexpr int kStep = std::has_single_bit(kRadix.size) ? 32 : kRadix.group;
    for (int left = size; left > 0; left -= kStep, text += kStep) {
      if constexpr (std::has_single_bit(kRadix.size)) {
        PlainDigits<kAlphabet>::put(text, left, bits);
      } else {
        const unsigned count = std::min(left, kStep);
        bits.put(value_of_group<kAlphabet>(text, count), kRadix.bits[count]);
      }
    }
  });
}

// Writes up to 32 characters more.
[[gnu::always_inline]] inline void take_run(unsigned alphabet, int size, BitReader& bits, char* text) {
  with_alphabet(alphabet, [&]<unsigned kAlphabet>() __attribute__((always_inline)) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    constexpr int kStep = std::has_single_bit(kRadix.size) ? 32 : kRadix.group;
    for (int left = size; left > 0; left -= kStep, text += kStep) {
      if constexpr (std::has_single_bit(kRadix.size)) {
        PlainDigits<kAlphabet>::take(bits, left, text);
      } else {
        write_group<kAlphabet>(bits.take(kRadix.bits[std::min(left, kStep)]), text);
      }
    }
  });
}

}  // namespace prefixsort::text
