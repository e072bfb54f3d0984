// JSON in keys, as in CDXJ lines, is mostly the same names and values again and again. A model's time goes
// with the number of fields, so each such *phrase* is replaced by one control byte before the model sees it.
//
//   ..., "offset": "81920", "filename": "crawl-data/...   becomes   ...<1>81920<2>...
//
// What follows a phrase is often one of some thousand long *values*, such as the folders of a crawl's files.
// Each is replaced by two bytes that the model takes for a word, and the last control byte.

#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/varint.h"

namespace prefixsort::text {

class Phrases {
 public:
  static constexpr size_t kMostPhrases = 26;
  static constexpr size_t kLeastBytes = 8;
  static constexpr size_t kMostBytes = 64;
  static constexpr size_t kMostValues = 4096;
  static constexpr size_t kValueKeyBytes = 24;  // by which a value is found
  static constexpr size_t kMostValueBytes = 128;
  // Both directions write this far beyond what they keep.
  static constexpr size_t kSlackBytes = 2 * kMostBytes;

  // A phrase starts with a double quote, and a value with its phrase's code. They have no other control
  // bytes. With values, there is one phrase fewer at most.
  explicit Phrases(std::vector<std::string> phrases = {}, std::span<const std::string> values = {});
  // Reads what `store` wrote. Throws kCorrupt.
  static Phrases load(ByteReader& stored, bool has_values);
  void store(std::string& out) const;
  size_t memory_bytes() const;
  bool empty() const { return count_ == 0; }
  // Empty if the byte stands for none.
  std::string_view of(uint8_t code) const;

  // `room` is for the text and the slack. Returns nothing if the text has bytes of its own that are codes.
  std::string_view shorten(std::string_view text, char* room) const;
  // For a sample, in which such a byte costs only its own piece.
  std::string shorten_in_pieces(std::string_view text) const;
  // Expands the last `short_bytes` before the slack at the end of `room`, to its start. Returns the size, or
  // 0 if it would come within the slack of what is still to be read.
  size_t expand(std::span<char> room, size_t short_bytes) const;

  struct Tables {
    static size_t hash_of(uint64_t first_bytes) { return first_bytes * 0x9e3779b97f4a7c15 >> 56; }

    std::array<uint32_t, 256> candidates{};  // by hash, a bit for each code; a lower code is never shorter
    std::array<std::array<char, kMostBytes>, 32> texts{};
    std::array<uint8_t, 32> sizes{};

    std::vector<std::array<char, kMostValueBytes>> values;
    std::vector<uint8_t> value_sizes;
    std::vector<uint16_t> value_by_hash;  // 1 + its number, or 0
    unsigned hash_shift = 0;
    std::array<bool, 32> has_values{};  // by code
  };

 private:
  Tables tables_;
  size_t count_ = 0;
  std::vector<std::string> values_;
};

// Finds none unless they take an eighth off the sample. The values take about `most_bytes` at most, when
// stored.
Phrases train_phrases(std::string_view sample, size_t most_bytes);

}  // namespace prefixsort::text
