// Numbers and identifiers as plain digits of their radix. The first character is the lowest digit.

#pragma once

#include <algorithm>

#include "text/bits.h"
#include "text/lexicon.h"

namespace prefixsort::text {

inline unsigned alphabet_of(uint32_t body_class) { return (body_class - kFirstRunClass) / kMostRunBytes; }
inline unsigned run_size_of(uint32_t body_class) { return (body_class - kFirstRunClass) % kMostRunBytes + 1; }

// The characters of an alphabet of 2^n, 64 at a time.
template <unsigned kAlphabet>
struct PlainDigits {
  using Bytes = VectorOf<uint8_t, 64>;
  using Eights = VectorOf<uint64_t, 8>;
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
    visit(uint8_t{kFirst}, uint8_t{kEnd - 1});
    if constexpr (kEnd < kRadix.size) for_each_stretch<kEnd>(visit);
  }

  // In each 16 bytes, moves the second eight digits from one place to another.
  template <size_t kFrom, size_t kTo, size_t... kAt>
  [[gnu::always_inline]] static Bytes moved(Bytes bytes, std::index_sequence<kAt...> /*all*/) {
    return __builtin_shufflevector(bytes, bytes,
                                   (kAt % 16 < kTo ? kAt : (kAt / 16 * 16) + ((kAt + kFrom - kTo) % 16))...);
  }

  [[gnu::always_inline]] static void put(const char* text, size_t count, BitWriter& bits) {
    const unsigned shift = bits.held_bits();
    char* out = bits.next_byte();
    Eights carried = bits.held();
    for (size_t at = 0; at <= count; at += sizeof(Bytes)) {
      const auto characters = load_as<Bytes>(text + at);
      Bytes digits = 0;
      for_each_stretch([&](uint8_t first, uint8_t last) __attribute__((always_inline)) {
        const Bytes above = characters - static_cast<uint8_t>(kRadix.characters[first]);
        digits = above <= static_cast<uint8_t>(last - first) ? above + first : digits;
      });
      auto eights = __builtin_bit_cast(Eights, digits);
#pragma unroll
      for (const unsigned size : {1, 2, 4})
        eights = (eights & mask(size, 16 * size)) | (eights & ~mask(size, 16 * size)) >> (size * (8 - kBits));
      const Eights last = carried;
      carried = eights >> ((8 * kBits) - shift);
      eights = eights << shift | __builtin_shufflevector(last, carried, 7, 8, 9, 10, 11, 12, 13, 14);
      const Bytes joined = moved<8, kBits>(__builtin_bit_cast(Bytes, eights), std::make_index_sequence<64>());
#pragma unroll
      for (const auto some : {joined.lo.lo, joined.lo.hi, joined.hi.lo, joined.hi.hi})
        std::memcpy(std::exchange(out, out + (2 * kBits)), &some, sizeof some);
    }
    bits.adopt(count * kBits);
  }

  [[gnu::always_inline]] static void take(BitReader& bits, size_t count, char* text) {
    const char* in = bits.next_byte();
    for (size_t at = 0; at < count; at += sizeof(Bytes), in += 8 * kBits) {
      const auto joined = __builtin_bit_cast(
          Bytes,
          load_quarters([&](size_t i) __attribute__((always_inline)) { return in + (2 * kBits * i); }));
      auto eights = __builtin_bit_cast(Eights, moved<kBits, 8>(joined, std::make_index_sequence<64>()));
      eights >>= bits.bits_taken_of_next_byte();
#pragma unroll
      for (const unsigned size : {4, 2, 1})
        eights = (eights & mask(size, 16 * size)) |
                 (eights << (size * (8 - kBits)) & mask(size, 16 * size) << (8 * size));
      const auto digits = __builtin_bit_cast(Bytes, eights);
      Bytes characters = digits;
      for_each_stretch([&](uint8_t first, uint8_t /*last*/) __attribute__((always_inline)) {
        characters =
            digits >= first ? digits + static_cast<uint8_t>(kRadix.characters[first] - first) : characters;
      });
      std::memcpy(text + at, &characters, sizeof characters);
    }
    bits.skip(count * kBits);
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

// Reads up to 64 characters more, and writes up to 64 bytes more.
[[gnu::always_inline]] inline void put_run(unsigned alphabet, size_t size, const char* text,
                                           BitWriter& bits) {
  with_alphabet(alphabet, [&]<unsigned kAlphabet>() __attribute__((always_inline)) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    if constexpr (std::has_single_bit(kRadix.size)) {
      if (size > 0) PlainDigits<kAlphabet>::put(text, size, bits);
    } else {
      for (; size >= kRadix.group; size -= kRadix.group, text += kRadix.group)
        bits.put(value_of_group<kAlphabet>(text, kRadix.group), kRadix.bits[kRadix.group]);
      if (size > 0) bits.put(value_of_group<kAlphabet>(text, size), kRadix.bits[size]);
    }
  });
}

// Reads up to 64 bytes more, and writes up to 64 characters more.
[[gnu::always_inline]] inline void take_run(unsigned alphabet, size_t size, BitReader& bits, char* text) {
  with_alphabet(alphabet, [&]<unsigned kAlphabet>() __attribute__((always_inline)) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    if constexpr (std::has_single_bit(kRadix.size)) {
      PlainDigits<kAlphabet>::take(bits, size, text);
    } else {
      for (size_t at = 0; at < size; at += kRadix.group)
        write_group<kAlphabet>(bits.take(kRadix.bits[std::min<size_t>(size - at, kRadix.group)]), text + at);
    }
  });
}

}  // namespace prefixsort::text
