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
#include "text/hint_table.h"

namespace prefixsort::text {

// Classes. A run's class gives its alphabet and length. A word's class is that word alone, or 2^n
// words of like frequency, told apart by n plain bits.
constexpr uint16_t kEmptyClass = 0;
constexpr uint16_t kSpelledClass = 1;  // a word that the lexicon lacks
constexpr uint16_t kCopyClass = 2;     // one or more earlier fields of the same segment
constexpr uint16_t kFirstRunClass = 3;
constexpr uint16_t kFirstWordClass = kFirstRunClass + kAlphabets * kMostRunBytes;
constexpr uint16_t kMostClasses = 2047;  // the last symbol of all is the escape

constexpr unsigned kSeparatorBits = 7;
constexpr unsigned kMostSeparators = 1U << kSeparatorBits;
constexpr unsigned kMostSeparatorBytes = 7;
constexpr unsigned kMostWordBytes = 15;
constexpr unsigned kMostIndexBits = 13;
constexpr size_t kMostWords = 50'000;

constexpr uint16_t run_class(unsigned alphabet, unsigned size) {
  return kFirstRunClass + alphabet * kMostRunBytes + size - 1;
}

// Bytes padded with zeros, and their count in the last byte.
struct Word {
  uint64_t low = 0;
  uint64_t high = 0;

  // Reads 16 bytes.
  static Word at(const char* text, unsigned size) {
    static constexpr auto kMasks = [] {
      std::array<uint8_t, 32> masks{};
      for (size_t i = 0; i < 16; ++i) masks[i] = 0xff;
      return masks;
    }();
    Word word;
    Word mask;
    std::memcpy(&word, text, 16);
    std::memcpy(&mask, &kMasks[16 - size], 16);
    return {word.low & mask.low, (word.high & mask.high) | uint64_t{size} << 56};
  }
  unsigned size() const { return high >> 56; }
  std::string_view text() const { return {reinterpret_cast<const char*>(this), size()}; }
  uint32_t hash() const {
    return ((low ^ std::rotl(high * 0xff51afd7ed558ccd, 29)) * 0x9e3779b97f4a7c15) >> 32;
  }
  bool operator==(const Word& other) const { return ((low ^ other.low) | (high ^ other.high)) == 0; }
};

// Bytes padded with zeros, and their count in the last byte. Zero is the empty separator.
using Separator = uint64_t;

// Reads 8 bytes.
inline Separator separator_at(const char* text, unsigned size) {
  uint64_t bytes = 0;
  std::memcpy(&bytes, text, 8);
  return (bytes & ((uint64_t{1} << (8 * size)) - 1)) | uint64_t{size} << 56;
}
inline unsigned size_of(Separator separator) { return separator >> 56; }

// The separators that have numbers. Number 0 is the empty one.
class Separators {
 public:
  // Returns false if there is no room for it.
  bool add(Separator separator);
  size_t size() const { return size_; }
  Separator operator[](unsigned number) const { return all_[number]; }
  bool ends_line(unsigned number) const { return ends_line_[number]; }

  // Both return 0 if it has no number.
  uint8_t of_byte(char byte) const { return of_byte_[static_cast<uint8_t>(byte)]; }
  uint8_t find(Separator separator) const {
    const uint8_t number = numbers_[home_of(separator)];
    return all_[number] == separator ? number : 0;
  }

 private:
  static size_t home_of(Separator separator) { return separator * 0x9e3779b97f4a7c15 >> 52; }

  size_t size_ = 1;
  std::array<Separator, kMostSeparators> all_{};
  std::array<bool, kMostSeparators> ends_line_{};
  std::array<uint8_t, 256> of_byte_{};
  std::array<uint8_t, 4096> numbers_{};
};

struct alignas(8) Class {
  uint16_t first_word = 0;
  uint8_t index_bits = 0;
  uint8_t tag = 0;        // stands for the class in contexts
  uint8_t cost_bits = 0;  // of a field's symbol and index on average: what a copy would save
};

// Word 0 is the empty one, of kEmptyClass.
struct Lexicon {
  Lexicon() = default;
  // Reads what `store` wrote. Throws kCorrupt.
  explicit Lexicon(ByteReader& stored);
  void store(std::string& out) const;

  // Takes 2^n words.
  void add_class(std::span<const Word> members);
  // Makes the words added so far findable.
  void index_words();

  Separators separators;
  std::array<Class, kMostClasses + 1> classes{};  // for any symbol, even a damaged one
  size_t class_count = kFirstWordClass;
  std::vector<Word> words = {Word()};
  std::vector<uint16_t> class_of_word = {kEmptyClass};
  HintTable index;
};

}  // namespace prefixsort::text
