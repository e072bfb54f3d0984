// Finds, compares and converts short padded texts, 32 bytes at a time.

#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/padded.h"

namespace prefixsort::tails {

constexpr size_t kStride = 32;
using Bytes = uint8_t __attribute__((vector_size(kStride)));
using ByteFlags = bool __attribute__((ext_vector_type(kStride)));

// A function cannot return the vector itself, as its calling convention would depend on the processor.
struct [[gnu::packed, gnu::may_alias]] Unaligned {
  Bytes bytes;
};
[[gnu::always_inline]] inline const Unaligned& load32(const char* at) {
  return *reinterpret_cast<const Unaligned*>(at);
}

[[gnu::always_inline]] inline uint64_t load8(const char* at) {
  uint64_t value = 0;
  std::memcpy(&value, at, sizeof value);
  return value;
}
[[gnu::always_inline]] inline void store8(char* at, uint64_t value) { std::memcpy(at, &value, sizeof value); }

[[gnu::always_inline]] inline Padded padded(const char* at, size_t size) { return Padded({at, size}); }

// A bit for each byte from `low` to `high`.
[[gnu::always_inline]] inline uint32_t mask_of(const char* at, uint8_t low, uint8_t high) {
  const auto hits = load32(at).bytes - low <= static_cast<uint8_t>(high - low);
  return __builtin_bit_cast(uint32_t, __builtin_convertvector(hits, ByteFlags));
}
[[gnu::always_inline]] inline uint32_t mask_of(const char* at, char byte) { return mask_of(at, byte, byte); }

[[gnu::always_inline]] inline uint32_t mask_of_differences(const char* one, const char* other) {
  return __builtin_bit_cast(uint32_t,
                            __builtin_convertvector(load32(one).bytes != load32(other).bytes, ByteFlags));
}

// The bits of the first `size` bytes.
[[gnu::always_inline]] inline uint32_t first_bits(uint32_t mask, size_t size) {
  return mask & ((uint64_t{1} << std::min(size, kStride)) - 1);
}

// The place of either byte, or the text's size.
[[gnu::always_inline]] inline size_t find_byte(Padded text, char one, char other) {
  size_t at = 0;
  do {
    const char* const low = text.data() + at;
    const uint64_t high = mask_of(low + kStride, one) | mask_of(low + kStride, other);
    if (const uint64_t hits = mask_of(low, one) | mask_of(low, other) | high << kStride)
      return std::min(text.size(), at + std::countr_zero(hits));
    at += 2 * kStride;
  } while (at < text.size());
  return text.size();
}
[[gnu::always_inline]] inline size_t find_byte(Padded text, char byte) { return find_byte(text, byte, byte); }

[[gnu::always_inline]] inline size_t common_bytes(const char* one, const char* other, size_t most) {
  size_t at = 0;
  do {
    if (const uint32_t mask = mask_of_differences(one + at, other + at))
      return std::min(most, at + std::countr_zero(mask));
    at += kStride;
  } while (at < most);
  return most;
}
[[gnu::always_inline]] inline size_t common_bytes(Padded one, Padded other) {
  return common_bytes(one.data(), other.data(), std::min(one.size(), other.size()));
}

// Unlike `common_bytes`, it does not branch on what follows the texts.
template <size_t kStep = kStride>
[[gnu::always_inline]] inline bool same_bytes(const char* one, const char* other, size_t size) {
  for (size_t at = 0;; at += kStep) {
    uint64_t mask = 0;
    for (size_t part = 0; part < kStep; part += kStride)
      mask |= uint64_t{mask_of_differences(one + at + part, other + at + part)} << part;
    if (size - at <= kStep) return static_cast<size_t>(std::countr_zero(mask)) >= size - at;
    if (mask != 0) return false;
  }
}
[[gnu::always_inline]] inline bool starts_with(Padded text, Padded start) {
  return text.size() >= start.size() && same_bytes(text.data(), start.data(), start.size());
}
[[gnu::always_inline]] inline bool equal(Padded one, Padded other) {
  return one.size() == other.size() && same_bytes(one.data(), other.data(), one.size());
}

// Returns the end of the copy, and writes up to `kStep` bytes beyond it.
template <size_t kStep = kStride>
[[gnu::always_inline]] inline char* append(char* out, Padded text) {
  size_t at = 0;
  do {
    std::memmove(out + at, text.data() + at, kStep);
    at += kStep;
  } while (at < text.size());
  return out + text.size();
}

[[gnu::always_inline]] inline bool is_digit(char byte) { return static_cast<uint8_t>(byte - '0') < 10; }

constexpr uint64_t kZeros = 0x3030303030303030;

// The value of 1 to 8 digits.
[[gnu::always_inline]] inline uint32_t parse_digits(const char* at, size_t size) {
  uint64_t digits = (load8(at) ^ kZeros) << (64 - 8 * size);
  digits = (digits * 10 + (digits >> 8)) & 0x00ff00ff00ff00ff;
  digits = (digits * 100 + (digits >> 16)) & 0x0000ffff0000ffff;
  return static_cast<uint32_t>((digits * 10000) + (digits >> 32));
}

inline constexpr auto kThreeDigits = [] {
  std::array<std::array<char, 4>, 1000> digits{};
  for (int i = 0; i < 1000; ++i)
    for (int place = 2, rest = i; place >= 0; --place, rest /= 10)
      digits[i][place] = static_cast<char>('0' + (rest % 10));
  return digits;
}();

// The last `size` of a number's 8 digits, as bytes. A larger number gives wrong digits.
[[gnu::always_inline]] inline uint64_t format_digits(uint32_t value, size_t size = 8) {
  const auto three = [](uint32_t part) -> uint64_t { return std::bit_cast<uint32_t>(kThreeDigits[part]); };
  const uint32_t millions = value / 1'000'000;
  const uint32_t thousands = value / 1000;
  const uint64_t digits = three(millions % 128) >> 8 | three(thousands - (1000 * millions)) << 16 |
                          three(value - (1000 * thousands)) << 40;
  return digits >> (64 - 8 * size);
}

constexpr size_t kMostDigits = 14;
constexpr uint64_t kSevenDigits = 10'000'000;

// Whether `append_number` would write just this.
[[gnu::always_inline]] inline bool is_number(Padded text) {
  return text.size() - 1 < kMostDigits && first_bits(~mask_of(text.data(), '0', '9'), text.size()) == 0 &&
         (text[0] != '0' || text.size() == 1);
}

[[gnu::always_inline]] inline uint64_t parse_number(Padded digits) {
  if (digits.size() <= 7) return parse_digits(digits.data(), digits.size());
  const size_t high = digits.size() - 7;
  return (parse_digits(digits.data(), high) * kSevenDigits) + parse_digits(&digits[high], 7);
}

[[gnu::always_inline]] inline char* append_number(char* out, uint64_t value) {
  const bool is_long = value >= kSevenDigits;
  const uint64_t first = format_digits(is_long ? value / kSevenDigits : value);
  const unsigned zeros = std::countr_zero((first ^ kZeros) | uint64_t{1} << 56) / 8;
  store8(out, first >> 8 * zeros);
  out += 8 - zeros;
  if (!is_long) return out;
  store8(out, format_digits(value % kSevenDigits, 7));
  return out + 7;
}

}  // namespace prefixsort::tails
