// Alphabets of numbers and random identifiers, whose characters are coded as plain digits of a radix.

#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

namespace prefixsort::text {

enum Alphabet : uint8_t {
  kDecimal,
  kLowerHex,
  kUpperHex,
  kBase32,
  kLower36,
  kUpper36,
  kBase64Url,
  kBase64,
  kAlphabets
};

// The most characters in one field. A longer identifier goes on in the next.
constexpr unsigned kMostRunBytes = 64;

struct Radix {
  // Characters are coded in groups that fit 30 bits.
  constexpr explicit Radix(std::string_view alphabet) : size(alphabet.size()) {
    for (size_t i = 0; i < alphabet.size(); ++i) {
      characters[i] = alphabet[i];
      digits[static_cast<uint8_t>(alphabet[i])] = i;
    }
    for (uint64_t weight = 1; weight * size <= 1U << 30; weight *= size) {
      weights[++group] = weight * size;
      bits[group] = std::bit_width(weight * size - 1);
    }
  }

  uint32_t size;
  uint32_t group = 0;
  std::array<uint8_t, 10> bits{};  // by the number of characters in a group
  std::array<uint32_t, 10> weights{1};
  std::array<char, 64> characters{};
  std::array<uint8_t, 256> digits{};
};

inline constexpr std::array<Radix, kAlphabets> kRadixes = {
    Radix("0123456789"),
    Radix("0123456789abcdef"),
    Radix("0123456789ABCDEF"),
    Radix("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"),
    Radix("0123456789abcdefghijklmnopqrstuvwxyz"),
    Radix("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"),
    Radix("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"),
    Radix("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")};

// Calls `visit<alphabet>()`, so that its loops multiply and divide by constants.
template <unsigned kFirst = 0, typename Visit>
[[gnu::always_inline]] inline void with_alphabet(unsigned alphabet, Visit visit) {
  if (alphabet == kFirst) return visit.template operator()<kFirst>();
  if constexpr (kFirst + 1 < kAlphabets) with_alphabet<kFirst + 1>(alphabet, visit);
}

}  // namespace prefixsort::text
