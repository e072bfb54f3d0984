#pragma once

#include <algorithm>

#include "text/alphabets.h"
#include "text/window.h"

namespace prefixsort::text {

struct LetterRun {
  Alphabet alphabet = kAlphabets;  // if it is no identifier
  unsigned size = 0;
};

// The kinds of 64 bytes, with a bit for each.
struct Shape {
  [[gnu::always_inline]] explicit Shape(const char* text)
      : window(text),
        digit(window.within('0', '9')),
        lower(window.within('a', 'z')),
        upper(window.within('A', 'Z')) {}

  // How many of the first bytes are of that alphabet.
  [[gnu::always_inline]] unsigned size_in(Alphabet alphabet) const {
    switch (alphabet) {
      case kLowerHex:
        return std::countr_one(digit | window.within('a', 'f'));
      case kUpperHex:
        return std::countr_one(digit | window.within('A', 'F'));
      case kBase32:
        return std::countr_one(upper | window.within('2', '7'));
      case kLower36:
        return std::countr_one(digit | lower);
      case kUpper36:
        return std::countr_one(digit | upper);
      case kBase64Url:
        return std::countr_one(digit | lower | upper | window.equal('-') | window.equal('_'));
      default:
        return std::countr_one(digit | lower | upper | window.equal('+') | window.equal('/'));
    }
  }

  // Tells random identifiers from words by how often they change between digits, capitals and small
  // letters. Without a find, the size is that of the first digits and letters.
  [[gnu::always_inline]] LetterRun find_identifier() const {
    const uint64_t letter = lower | upper;
    const uint64_t changes = (lower << 1 & upper) | (letter << 1 & digit) | (digit << 1 & letter);
    const auto changes_in = [&](unsigned size) -> unsigned { return std::popcount(changes << (64 - size)); };
    const unsigned plain = std::countr_one(digit | letter);
    if (plain == 0) return {};
    const bool one_case = size_in(kLower36) == plain || size_in(kUpper36) == plain;
    const unsigned plain_changes = changes_in(plain);
    if (one_case && plain >= 4 && plain_changes >= 1) {
      if (plain >= 8 || plain_changes >= 2) {
        if (size_in(kLowerHex) == plain) return {kLowerHex, plain};
        if (size_in(kUpperHex) == plain) return {kUpperHex, plain};
      }
      if (plain >= 20 && size_in(kBase32) == plain) return {kBase32, plain};
      if (plain >= 12 && plain_changes * 3 >= plain)
        return {size_in(kLower36) == plain ? kLower36 : kUpper36, plain};
    }
    const Alphabet wide =
        size_in(kBase64) > size_in(kBase64Url) && size_in(kBase64) >= 24 ? kBase64 : kBase64Url;
    const unsigned size = size_in(wide);
    const bool both_cases = size >= 6 && std::popcount(upper << (64 - size)) * 6U >= size &&
                            std::popcount(lower << (64 - size)) * 6U >= size;
    if (both_cases && changes_in(size) * 5 >= size + 4) return {wide, size};
    return {kAlphabets, plain};
  }

  Window<uint64_t> window;
  uint64_t digit;
  uint64_t lower;
  uint64_t upper;
};

}  // namespace prefixsort::text
