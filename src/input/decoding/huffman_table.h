#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace prefixsort {

// Looks up the canonical Huffman codes of RFC 1951, which a stream holds with their first bit lowest.
// Each symbol's *entry* is a number of the caller's, with the code's length added to its two lowest bytes.
template <unsigned kIndexBits>
class HuffmanTable {
 public:
  static constexpr unsigned kMaxCodeBits = 15;
  static constexpr size_t kMaxSymbols = 288;

  // `lengths` has 0 for an unused symbol. `missing` is what `find` gives where it has no entry. Returns false
  // if the lengths make no code. Like zlib, it takes an incomplete one only if that is a single bit, or
  // empty.
  bool build(std::span<const uint8_t> lengths, std::span<const uint32_t> entries, uint32_t missing) {
    std::array<uint16_t, kMaxCodeBits + 1> counts{};
    for (const uint8_t length : lengths) ++counts[length];
    std::array<uint16_t, kMaxCodeBits + 1> places{};
    unsigned code = 0;
    unsigned used = 0;
    for (unsigned length = 1; length <= kMaxCodeBits; ++length) {
      code = (2 * code) + counts[length];
      places[length] = static_cast<uint16_t>(used);
      used += counts[length];
      ends_[length] = {code, used};
    }
    if (code != 1U << kMaxCodeBits && (used > 1 || used != counts[1])) return false;
    for (size_t symbol = 0; symbol < lengths.size(); ++symbol) {
      if (const uint8_t length = lengths[symbol]; length > 0)
        in_code_order_[places[length]++] = entries[symbol] + (length * 0x101U);
    }
    // The table for each length is two copies of the one before, and then the codes of that length.
    missing_ = short_codes_[0] = missing;
    for (unsigned length = 1; length <= kIndexBits; ++length) {
      std::copy_n(short_codes_.begin(), 1U << (length - 1), short_codes_.begin() + (1U << (length - 1)));
      const End end = ends_[length];
      for (unsigned back = 1; back <= counts[length]; ++back)
        short_codes_[reversed(end.code - back, length)] = in_code_order_[end.place - back];
    }
    return true;
  }

  // The entry for the code at the start of `bits`, if it has at most kIndexBits.
  uint32_t find(uint64_t bits) const { return short_codes_[bits % short_codes_.size()]; }

  // The same for a longer code. Those are rare, so a search will do.
  uint32_t find_long(uint64_t bits) const {
    const unsigned longest = reversed(bits, kMaxCodeBits);
    for (unsigned length = kIndexBits + 1; length <= kMaxCodeBits; ++length) {
      const unsigned code = longest >> (kMaxCodeBits - length);
      if (code < ends_[length].code) return in_code_order_[ends_[length].place - (ends_[length].code - code)];
    }
    return missing_;
  }

 private:
  // One past the last code of a length, and its place among all codes.
  struct End {
    unsigned code;
    unsigned place;
  };

  static unsigned reversed(uint64_t bits, unsigned length) {
    return __builtin_bitreverse16(static_cast<uint16_t>(bits)) >> (16 - length);
  }

  std::array<uint32_t, size_t{1} << kIndexBits> short_codes_;
  std::array<uint32_t, kMaxSymbols> in_code_order_;
  std::array<End, kMaxCodeBits + 1> ends_;
  uint32_t missing_ = 0;
};

}  // namespace prefixsort
