// Digests in base 32 or 16, as plain bits.

#pragma once

#include "tails/code.h"

namespace prefixsort::tails {

// Two ranges of bytes.
struct Alphabet {
  uint8_t first;
  uint8_t first_count;
  uint8_t second;
  uint8_t bits;
};
constexpr std::array<Alphabet, 4> kAlphabets = {
    {{'A', 26, '2', 5}, {'0', 10, 'a', 4}, {'a', 26, '2', 5}, {'0', 10, 'A', 4}}};
constexpr size_t kLeastDigestBytes = 16;
constexpr size_t kMostDigestBytes = 128;

using Pairs = uint16_t __attribute__((vector_size(kStride)));
using Quads = uint32_t __attribute__((vector_size(kStride)));
using Octets = uint64_t __attribute__((vector_size(kStride)));

[[gnu::always_inline]] inline bool is_digest(Padded text, Alphabet alphabet) {
  const uint8_t second_count = (1 << alphabet.bits) - alphabet.first_count;
  uint32_t others = 0;
  for (size_t at = 0; at < text.size(); at += kStride) {
    const uint32_t known = mask_of(&text[at], alphabet.first, alphabet.first + alphabet.first_count - 1) |
                           mask_of(&text[at], alphabet.second, alphabet.second + second_count - 1);
    others |= first_bits(~known, text.size() - at);
  }
  return others == 0;
}

inline size_t packed_digest_bytes(size_t size, Alphabet alphabet) { return (size * alphabet.bits + 7) / 8; }

// Both directions return the end, and write up to 32 bytes beyond it.
[[gnu::always_inline]] inline char* pack_digest(Padded text, Alphabet alphabet, char* out) {
  const unsigned bits = alphabet.bits;
  char* const end = out + packed_digest_bytes(text.size(), alphabet);
  const uint8_t gap = alphabet.second - alphabet.first - alphabet.first_count;
  for (size_t at = 0; at < text.size(); at += kStride) {
    Bytes values = load32(&text[at]).bytes - alphabet.first;
    values -= __builtin_bit_cast(Bytes, values >= alphabet.first_count) & gap;
    const auto pairs = __builtin_bit_cast(Pairs, values & static_cast<uint8_t>((1 << bits) - 1));
    const auto quads = __builtin_bit_cast(Quads, (pairs & 0xff) | pairs >> 8 << static_cast<uint16_t>(bits));
    auto octets = __builtin_bit_cast(Octets, (quads & 0xffff) | quads >> 16 << 2 * bits);
    octets = (octets & 0xffffffff) | octets >> 32 << 4 * bits;
    for (int i = 0; i < 4; ++i, out += bits) store8(out, octets[i]);
  }
  if (const unsigned used = text.size() * bits % 8)
    end[-1] = static_cast<char>(text::low_bits(end[-1], used));
  return end;
}

[[gnu::always_inline]] inline char* unpack_digest(const char* packed, size_t size, Alphabet alphabet,
                                                  char* out) {
  const size_t bits = alphabet.bits;
  const uint8_t gap = alphabet.second - alphabet.first - alphabet.first_count;
  const uint64_t four = (uint64_t{1} << 4 * bits) - 1;
  const uint32_t two = (1 << 2 * bits) - 1;
  const uint16_t one = (1 << bits) - 1;
  for (size_t at = 0; at < size; at += kStride, packed += 4 * bits) {
    const Octets octets = {load8(packed), load8(packed + bits), load8(packed + (2 * bits)),
                           load8(packed + (3 * bits))};
    const auto quads = __builtin_bit_cast(Quads, (octets & four) | (octets >> 4 * bits & four) << 32);
    const auto pairs =
        __builtin_bit_cast(Pairs, (quads & two) | (quads >> static_cast<uint32_t>(2 * bits) & two) << 16);
    auto values =
        __builtin_bit_cast(Bytes, (pairs & one) | (pairs >> static_cast<uint16_t>(bits) & one) << 8);
    values += (__builtin_bit_cast(Bytes, values >= alphabet.first_count) & gap) + alphabet.first;
    std::memcpy(out + at, &values, kStride);
  }
  return out + size;
}

}  // namespace prefixsort::tails
