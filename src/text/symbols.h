// The symbols of a segment, and the features that each is coded under. A field has a symbol,
// class << 7 | separator, and then, by class:
//
//   word      its index, in plain bits
//   run       groups of digits, in plain bits
//   spelled   its bytes and kEndOfWord, in the spelling
//   copy      three numbers: lines back, column, and count (0 for all that remains of that line)
//
// A field symbol's features depend on earlier field symbols alone, and the spelling's on the spelling.
// So each can be read in one tight loop, several stretches at once.

#pragma once

#include <algorithm>
#include <array>

#include "text/context_tree.h"
#include "text/copies.h"

namespace prefixsort::text {

// Each has a context tree of its own.
enum Stream : uint8_t {
  kFieldStream,
  kSpellingStream,
  kLinesBackStream,
  kColumnStream,
  kCountStream,
  kStreams
};

// Digits are never spelled.
constexpr char kEndOfWord = '0';

// A number below 2^15: small ones are symbols, and the others are cut into a size and extra bits.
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

// The tags and separators of three fields, the column, and how the last line ended.
class FieldHistory {
 public:
  Features features() const {
    return (recent_ & 0xffff'ffff'ffff) | (Features{column_} << 48) | (Features{line_end_} << 56);
  }

  void add(uint32_t symbol, const Lexicon& lexicon) {
    const uint8_t tag = lexicon.classes[symbol >> kSeparatorBits].tag;
    const uint8_t separator = symbol % kMostSeparators;
    const bool ends_line = lexicon.separators.ends_line(separator);
    column_ = __builtin_unpredictable(ends_line) ? 0 : column_ + 1;
    line_end_ = __builtin_unpredictable(ends_line) ? recent_ * 37 + tag : line_end_;
    recent_ = recent_ << 16 | tag << 8 | separator;
  }

 private:
  uint64_t recent_ = 0;
  uint8_t column_ = 0;
  uint8_t line_end_ = 0;
};

// Up to four bytes of the word so far, and how many it has.
class SpellingHistory {
 public:
  Features features() const { return features_; }

  void add(uint8_t byte, const Lexicon& /*lexicon*/) {
    const Features longer =
        ((features_ & 0xff'0000'0000) + 0x1'0000'0000) | (features_ << 8 & 0xffff'ff00) | byte;
    features_ = __builtin_unpredictable(byte == kEndOfWord) ? 0 : longer;
  }

 private:
  Features features_ = 0;
};

// What is known of a copy before its numbers.
class CopyContext {
 public:
  CopyContext(uint32_t last_symbol, uint32_t symbol, uint32_t last_lines_back, size_t column,
              const Lexicon& lexicon)
      : features_(last_symbol % kMostSeparators | at(1, lexicon.classes[last_symbol >> kSeparatorBits].tag) |
                  at(2, symbol % kMostSeparators) | at(3, std::bit_width(last_lines_back)) | at(4, column)) {}

  Features for_lines_back() const { return features_; }
  // `fields` are those of the source line that are still in question.
  Features within_line(uint32_t lines_back, size_t fields) const {
    return features_ | at(5, std::bit_width(lines_back)) | at(6, fields);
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

  void assign(const Segment& segment, std::span<const Copy> copies, const Lexicon& lexicon);

  std::span<const uint32_t> fields() const { return {fields_.data(), field_count_}; }
  std::span<const uint8_t> spelling() const { return {spelling_.data(), spelling_bytes_}; }
  std::span<const CopyNumber> copy_numbers() const { return copy_numbers_; }
  std::string_view plain_bits() const { return {plain_bits_.data(), plain_bytes_}; }

 private:
  class Writer;

  // Buffers only grow, so that they are not cleared again and again.
  std::vector<uint32_t> fields_;
  std::vector<uint8_t> spelling_;
  std::vector<char> plain_bits_;
  std::vector<CopyNumber> copy_numbers_;
  size_t field_count_ = 0;
  size_t spelling_bytes_ = 0;
  size_t plain_bytes_ = 0;
};

}  // namespace prefixsort::text
