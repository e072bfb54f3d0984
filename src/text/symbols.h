// The symbols of a segment. A field has a symbol, class << 8 | separator, and then, by class:
//
//   word      its class's prefix and its index, in the index bits. The symbol has the leader of its group
//   run       groups of digits, in the digit bits
//   spelled   its bytes and kEndOfWord, in the spelling
//   copy      three numbers: lines back, column, and count (0 for all that remains of that line)

#pragma once

#include "text/automaton.h"
#include "text/copies.h"

namespace prefixsort::text {

// An LF is never spelled.
constexpr char kEndOfWord = '\n';

// The numbers of a copy. Each has a context tree of its own.
enum Stream : uint8_t { kLinesBackStream, kColumnStream, kCountStream, kStreams };

// A number below 2^15: small ones are symbols, and the others are cut into a size and extra bits,
// which go with the indexes.
struct Number {
  static constexpr uint32_t kSmall = 32;
  static constexpr uint32_t kSymbols = kSmall + 20;

  explicit Number(uint32_t value) : symbol(value) {
    if (value < kSmall) return;
    extra_bits = std::bit_width(value) - 2;
    symbol = kSmall + (extra_bits - 4) * 2 + (value >> extra_bits & 1);
    extra = value % (1U << extra_bits);
  }
  static unsigned extra_bits_of(uint32_t symbol) { return symbol < kSmall ? 0 : (symbol - kSmall) / 2 + 4; }
  static uint32_t value_of(uint32_t symbol, uint32_t extra) {
    return symbol < kSmall ? symbol : (2 + symbol % 2) << extra_bits_of(symbol) | extra;
  }

  uint32_t symbol;
  uint32_t extra = 0;
  uint8_t extra_bits = 0;
};

// What is known of a copy before its numbers.
class CopyContext {
 public:
  CopyContext(uint8_t last_mark, uint32_t symbol, uint32_t last_lines_back, size_t column)
      : features_(last_mark | at(1, symbol % kMostSeparators) | at(2, std::bit_width(last_lines_back)) |
                  at(3, column)) {}

  Features for_lines_back() const { return features_; }
  // `fields` are those of the source line that are still in question.
  Features within_line(uint32_t lines_back, size_t fields) const {
    return features_ | at(4, std::bit_width(lines_back)) | at(5, fields);
  }

 private:
  static Features at(unsigned place, size_t value) { return std::min<Features>(value, 255) << (8 * place); }

  Features features_;
};

// A segment as it goes to the entropy coder.
class Symbols {
 public:
  struct CopyNumber {
    Features features;
    uint32_t symbol;
    Stream stream;
  };

  void assign(const TextSegment& segment, std::span<const Copy> copies, const Lexicon& lexicon,
              const Automaton& field_coder);

  std::span<const uint32_t> fields;
  std::span<const uint8_t> spelling;
  std::vector<CopyNumber> copy_numbers;
  std::string_view index_bits;
  std::string_view digit_bits;

 private:
  Room<uint32_t> field_room_;
  Room<uint8_t> spelling_room_;
  Room<char> index_room_;
  Room<char> digit_room_;
};

}  // namespace prefixsort::text
