// Text is cut into fields. A field is a body (a word, a number, an identifier or nothing) and the
// separator after it, and is coded as one symbol: the body's class and the separator's number.

#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "base/varint.h"
#include "text/alphabets.h"
#include "text/bits.h"
#include "text/perfect_hash.h"

namespace prefixsort::text {

// Classes. A run's class gives its alphabet and length. A word's class is that word alone, or 2^n
// words of like frequency, told apart by n plain bits.
constexpr uint16_t kSpelledClass = 0;  // any bytes but LF
constexpr uint16_t kCopyClass = 1;     // one or more earlier fields of the same segment
constexpr uint16_t kFirstRunClass = 2;
constexpr uint16_t kFirstWordClass = kFirstRunClass + kAlphabets * kMostRunBytes;
constexpr unsigned kClassBits = 11;
constexpr uint16_t kMostClasses = 2040;

constexpr unsigned kSeparatorBits = 8;
constexpr unsigned kMostSeparators = 1U << kSeparatorBits;
constexpr unsigned kMostSeparatorBytes = 7;
constexpr unsigned kMostWordBytes = 15;
constexpr unsigned kMostIndexBits = 13;
constexpr size_t kMostWords = 50'000;

// Of the hashes of words and separators.
constexpr uint64_t kLowMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kHighMultiplier = 0xff51afd7ed558ccd;

constexpr uint16_t run_class(unsigned alphabet, unsigned size) {
  return kFirstRunClass + alphabet * kMostRunBytes + size - 1;
}

// Bytes padded with zeros, and their count in the last byte.
struct alignas(16) Word {
  using Halves __attribute__((ext_vector_type(2))) = uint64_t;

  // Reads 16 bytes. A size of 16 to 63 gives a word that is in no lexicon.
  static Word at(const char* text, size_t size) {
    static constexpr auto kMasks = [] {
      std::array<std::array<Word, 2>, 64> masks{};
      for (uint64_t count = 0; count < masks.size(); ++count) {
        for (size_t i = 0; i < count && i < kMostWordBytes; ++i)
          (i < 8 ? masks[count][0].low : masks[count][0].high) |= uint64_t{0xff} << (i % 8 * 8);
        masks[count][1].high = count << 56;
      }
      return masks;
    }();
    Halves bytes;
    std::memcpy(&bytes, text, sizeof bytes);
    return std::bit_cast<Word>((bytes & kMasks[size][0].halves()) | kMasks[size][1].halves());
  }
  Halves halves() const { return std::bit_cast<Halves>(*this); }
  unsigned size() const { return high >> 56; }
  std::string_view text() const { return {reinterpret_cast<const char*>(this), size()}; }
  uint32_t hash() const { return (low * kLowMultiplier + high * kHighMultiplier) >> 32; }
  bool operator==(const Word& other) const { return ((low ^ other.low) | (high ^ other.high)) == 0; }

  uint64_t low = 0;
  uint64_t high = 0;
};

// Bytes padded with zeros, and their count in the last byte. Zero is the empty separator.
using Separator = uint64_t;

// Reads 8 bytes. A size of 8 gives a separator that has no number.
inline Separator separator_at(const char* text, size_t size) {
  static constexpr auto kMasks = [] {
    std::array<std::array<uint64_t, 9>, 2> masks{};
    for (uint64_t count = 0; count <= 8; ++count) {
      masks[0][count] = (uint64_t{1} << (count % 8 * 8)) - 1;
      masks[1][count] = count << 56;
    }
    return masks;
  }();
  return (bits_at(text, 0) & kMasks[0][size]) | kMasks[1][size];
}
inline unsigned size_of(Separator separator) { return separator >> 56; }

// The separators that have numbers. Number 0 is the empty one, and number 1 is LF.
class Separators {
 public:
  static constexpr unsigned kHomeShift = 51;

  Separators() { add(uint64_t{1} << 56 | '\n'); }

  // Returns false if there is no room for it.
  bool add(Separator separator);
  size_t size() const { return size_; }
  Separator operator[](unsigned number) const { return all_[number]; }
  bool ends_line(unsigned number) const { return ends_line_[number]; }

  // Its number, if it has one.
  uint8_t hint(Separator separator) const { return hint_at(home_of(separator)); }
  uint8_t hint_at(size_t home) const { return numbers_[home]; }
  // 0 if it has no number.
  uint8_t find(Separator separator) const { return all_[hint(separator)] == separator ? hint(separator) : 0; }

 private:
  static size_t home_of(Separator separator) { return separator * kLowMultiplier >> kHomeShift; }

  size_t size_ = 1;
  std::array<Separator, kMostSeparators> all_{};
  std::array<bool, kMostSeparators> ends_line_{};
  std::array<uint8_t, 1U << (64 - kHomeShift)> numbers_{};
};

// A body as it will be coded.
struct alignas(4) Body {
  bool operator==(const Body&) const = default;

  uint16_t body_class;
  uint16_t number;  // of a word, or else the size
};

constexpr unsigned kMostPrefixBits = 8;

// The classes of a *group* turn up in the same contexts, so they share the symbols of their first. A prefix
// code before the index tells them apart.
struct Class {
  unsigned index_bits() const { return bits - prefix_bits; }
  // Classes are in order of size, largest first, so each starts at a multiple of its size.
  uint64_t code_of(Body body) const { return low_bits(uint64_t{body.number} << prefix_bits | prefix, bits); }

  uint16_t first_word = 0;
  uint16_t leader = 0;  // the first of its group, or itself
  uint8_t prefix = 0;
  uint8_t prefix_bits = 0;
  uint8_t bits = 0;       // of prefix and index
  uint8_t cost_bits = 0;  // of a field's symbol and index on average: what a copy would save
};

// What a word's first 8 plain bits tell of it.
struct WordCode {
  uint16_t first_word = 0;  // of its class, less that of the leader
  uint8_t prefix_bits = 0;
  uint8_t bits = 0;  // with the index
};

// Where the words and the word codes of a leader start.
struct WordRow {
  uint16_t first_word = 0;
  uint16_t first_code = 0;
};

struct Lexicon {
  Lexicon();
  // Reads what `store` wrote. Throws kCorrupt.
  Lexicon(ByteReader& stored, bool has_groups);
  void store(std::string& out) const;
  size_t memory_bytes() const;

  // Takes 2^n words, and no more than the last time.
  void add_class(std::span<const Word> members, uint8_t tag, uint8_t prefix_bits);
  // Makes the words findable. There must be one at least.
  void index_words(bool has_groups);

  Separators separators;
  // For any symbol, even a damaged one.
  std::array<Class, 1U << kClassBits> classes{};
  std::array<WordRow, 1U << kClassBits> word_rows{};
  std::array<uint8_t, 1U << kClassBits>
      tags{};  // a word class's group, or 0. Version 4 has contexts in their place
  size_t class_count = kFirstWordClass;
  bool has_copies = false;  // whether looking for them is worth the time
  std::vector<Word> words;
  PerfectHash index;
  std::vector<Body> bodies;  // by slot of the index
  std::vector<WordCode> word_codes;

  static constexpr unsigned kMostGroups = 64;
};

}  // namespace prefixsort::text
