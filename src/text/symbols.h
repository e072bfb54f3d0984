// The symbols of a segment. Each field has a letter, and then, by its class:
//
//   word      its index, in the plain bits
//   run       its characters, in the supply of its alphabet
//   spelled   its bytes and kEndOfWord, in the spelling
//   copy      two letters of the copies' stream: its count less 1, and 16 plus how many fields back (Number)
//
// The plain bits are the symbol of each field with the rare letter, the indexes, the extra bits of the
// copies, and the supply of each alphabet as digits (runs.h).

#pragma once

#include "text/copies.h"
#include "text/field_list.h"
#include "text/lanes.h"

namespace prefixsort::text {

// An LF is never spelled.
constexpr char kEndOfWord = '\n';

// A number below 2^16: small ones are symbols, and the others are cut into a size and extra bits.
struct Number {
  static constexpr uint32_t kSmall = 32;
  static constexpr uint32_t kSymbols = kSmall + 22;

  explicit Number(uint32_t value)
      : extra_bits(value < kSmall ? 0 : std::bit_width(value) - 2),
        symbol(value < kSmall ? value : kSmall + ((extra_bits - 4) * 2) + (value >> extra_bits & 1)) {}
  static unsigned extra_bits_of(uint32_t symbol) { return symbol < kSmall ? 0 : (symbol - kSmall) / 2 + 4; }
  static uint32_t value_of(uint32_t symbol, uint32_t extra) {
    return symbol < kSmall ? symbol : (2 + symbol % 2) << extra_bits_of(symbol) | extra;
  }

  unsigned extra_bits;
  uint32_t symbol;
};

// A segment as it goes to the entropy coder.
class Symbols {
 public:
  // Takes kMostSegmentBytes at most.
  void assign(std::string_view text, const Lexicon& lexicon);
  // The same for a text whose fields are known. It spoils their list.
  void take_over(Padded text, FieldList& known, const Lexicon& lexicon);

  Letters letters;         // without numbers
  std::span<Symbol> rare;  // those of the fields with the rare letter
  std::string_view plain;
  CopyFinder copy_finder;

 private:
  static size_t list_letters(Vectors cpu, Symbols& self, const Fields& fields, const uint32_t* nexts,
                             const Lexicon& lexicon);
  static void look_up_again(Vectors cpu, Symbols& self, Padded text, FieldList& known,
                            const Lexicon& lexicon);
  static size_t split_tokens(Vectors cpu, Symbols& self, const Fields& fields, const uint16_t* starts);
  static void put_plain(Symbols& self, const Fields& fields, size_t text_bytes, std::span<const Copy> copies,
                        size_t wordless);

  FieldFinder field_finder_;
  Room<uint32_t> lists_;
  Room<uint8_t> index_bits_;
  Room<uint32_t> wordless_;  // supply:8 | size:8 | start:16
  Room<uint32_t> rare_fields_;
  Room<Symbol> rare_room_;
  Room<uint8_t> copy_room_;
  Room<char> supplies_;
  Room<char> plain_room_;
};

}  // namespace prefixsort::text
