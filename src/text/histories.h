// What each symbol is coded under. A field symbol's features depend on earlier field symbols alone, and
// the spelling's on the spelling. So each can be read in one tight loop, several stretches at once.

#pragma once

#include <algorithm>
#include <span>

#include "text/context_tree.h"
#include "text/lexicon.h"

namespace prefixsort::text {

// A field symbol stands in later contexts as one byte, its mark. The commonest pairs of tag and separator
// have a mark each, and the others go by their separator.
class Marks {
 public:
  // Appends the stored form. A mark is for `least_count` of the symbols at least.
  static void train(std::span<const uint32_t> symbols, const Lexicon& lexicon, uint32_t least_count,
                    std::string& out);

  Marks() = default;
  // Throws kCorrupt.
  Marks(ByteReader& stored, const Lexicon& lexicon);

  uint8_t of(uint32_t symbol) const {
    return marks_[rows_[symbol >> kSeparatorBits] + symbol % kMostSeparators];
  }
  // The marks below this end a line.
  uint32_t line_ends() const { return line_ends_; }

 private:
  std::array<uint16_t, 1U << kClassBits> rows_{};
  std::array<uint8_t, 1U << 16> marks_{};
  uint32_t line_ends_ = 1;
};

// The marks of four fields, and of the two that ended the last line.
class FieldHistory {
 public:
  using Symbol = uint32_t;
  static uint8_t mark_of(uint32_t symbol, const Marks& marks) { return marks.of(symbol); }

  uint8_t last() const { return recent_; }
  Features features() const { return Features{line_end_} << 32 | recent_; }

  void add(uint8_t mark, uint32_t line_ends) {
    recent_ = recent_ << 8 | mark;
    line_end_ = __builtin_unpredictable(mark < line_ends) ? recent_ & 0xffff : line_end_;
  }

 private:
  uint32_t recent_ = 0;
  uint32_t line_end_ = 0;
};

// An LF is never spelled.
constexpr char kEndOfWord = '\n';

// The last four bytes.
class SpellingHistory {
 public:
  using Symbol = uint8_t;
  static uint8_t mark_of(uint32_t symbol, const Marks& /*marks*/) { return symbol; }

  uint8_t last() const { return recent_; }
  Features features() const { return recent_; }
  void add(uint8_t mark, uint32_t /*line_ends*/) { recent_ = recent_ << 8 | mark; }

 private:
  uint32_t recent_ = kEndOfWord;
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

}  // namespace prefixsort::text
