// Text is cut into fields. A field is a body (a word, a number, an identifier or nothing) and the separator
// after it. Its *symbol* is the body's class and the separator, and the common symbols have a letter each.

#pragma once

#include <array>
#include <compare>
#include <span>
#include <string>
#include <vector>

#include "base/varint.h"
#include "text/alphabets.h"
#include "text/perfect_hash.h"

namespace prefixsort::text {

// Classes. A run's class gives its alphabet and length. A word's class is that word alone, or 2^n
// words of like frequency, told apart by n plain bits.
constexpr uint32_t kSpelledClass = 0;  // any bytes but LF
constexpr uint32_t kCopyClass = 1;     // one or more earlier fields of the same segment
constexpr uint32_t kFirstRunClass = 2;
constexpr uint32_t kFirstWordClass = kFirstRunClass + kAlphabets * kMostRunBytes;
constexpr unsigned kClassBits = 10;
constexpr uint32_t kMostClasses = 1U << kClassBits;

constexpr unsigned kMostSeparatorBytes = 4;
constexpr unsigned kMostWordBytes = 15;
constexpr unsigned kMostIndexBits = 13;
constexpr size_t kMostWords = 50'000;

constexpr uint32_t run_class(unsigned alphabet, unsigned size) {
  return kFirstRunClass + alphabet * kMostRunBytes + size - 1;
}

// A body as it will be coded:  its cost in bits:6 | its class:10 | its number, if it is a word:16
// Classes are in order of size, largest first, so the low bits of the number are the word's index.
constexpr unsigned kClassShift = 16;
constexpr unsigned kCostShift = kClassShift + kClassBits;

// Of a word's four quarters, or those of sixteen words.
template <typename Quarter>
[[gnu::always_inline]] inline Quarter hash_of_word(const std::array<Quarter, 4>& quarters) {
  return (quarters[0] * 0x9e3779b1) + ((quarters[1] ^ quarters[2] << 13 ^ quarters[2] >> 19) * 0x85ebca6b) +
         (((quarters[1] >> 16) + quarters[3]) * 0xc2b2ae35);
}

// Bytes padded with zeros, and their count in the last byte.
struct alignas(16) Word {
  // Reads 16 bytes.
  static Word at(const char* text, size_t size) {
    using Bytes = VectorOf<uint8_t>;
    Bytes bytes = __builtin_convertvector(kCounting, Bytes) < Bytes(size) ? load_as<Bytes>(text) : Bytes(0);
    bytes[kMostWordBytes] = size;
    return std::bit_cast<Word>(bytes);
  }
  unsigned size() const { return high >> 56; }
  std::string_view text() const { return {reinterpret_cast<const char*>(this), size()}; }
  uint32_t hash() const { return hash_of_word(std::bit_cast<std::array<uint32_t, 4>>(*this)); }
  bool operator==(const Word& other) const { return ((low ^ other.low) | (high ^ other.high)) == 0; }

  uint64_t low = 0;
  uint64_t high = 0;
};

// Reads the sizes of the word classes, as their index bits, and all their words. Throws kCorrupt.
std::string_view load_words(ByteReader& stored, std::vector<Word>& words);

struct Symbol {
  static constexpr unsigned kKindBits = kClassBits + 3;
  [[gnu::always_inline]] static auto hash_of(auto kind, auto separator) {
    return (kind * 0x9e3779b1) ^ separator;
  }

  uint32_t body_class() const { return kind % kMostClasses; }
  uint32_t separator_bytes() const { return kind >> kClassBits; }
  auto operator<=>(const Symbol&) const = default;

  uint32_t kind = 0;       // the separator's size:3 | the body's class:10
  uint32_t separator = 0;  // padded with zeros
};

// What a reader needs of a symbol.
struct Meaning {
  // A body that is no word lies in a *supply*: the spelling, or the characters of an alphabet.
  static constexpr uint32_t kSpelled = kAlphabets;
  static constexpr uint32_t kCopied = kSpelled + 1;
  static constexpr uint32_t kWord = kCopied + 1;

  // supply:4 | index bits:4 | the separator's size:8 | the class's first word, or the run's size:16
  uint32_t body = 0;
  uint32_t separator = 0;
};

// Letter 0 stands for all symbols that have none.
constexpr uint32_t kRareLetter = 0;

struct Lexicon {
  struct Class {
    uint16_t first_word = 0;
    uint8_t index_bits = 0;
    uint8_t cost_bits = 0;  // of a word's letter and index on average: what a copy would save
  };

  Lexicon() = default;
  // Reads what `store` wrote. Throws kCorrupt.
  explicit Lexicon(ByteReader& stored);
  void store(std::string& out) const;
  size_t memory_bytes() const;

  void add_class(unsigned index_bits);  // of the next words
  void set_symbols(std::vector<Symbol> all);
  // These make the words and the symbols findable. There must be a word at least.
  void index_words();
  void index_symbols();
  Meaning meaning_of(Symbol symbol) const;  // throws kCorrupt

  std::vector<Class> classes;  // from kFirstWordClass on
  std::vector<Word> words;
  std::vector<Symbol> symbols;  // from letter 1 on
  bool has_copies = false;      // whether looking for them is worth the time

  PerfectHash word_index;
  std::vector<uint32_t> bodies;  // by its slots
  PerfectHash symbol_index;
  std::vector<Symbol> lettered;   // by its slots. Above the kind are the index bits:4 and the letter
  std::vector<Meaning> meanings;  // by letter
};

}  // namespace prefixsort::text
