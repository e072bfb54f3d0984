#pragma once

#include <algorithm>
#include <span>
#include <string_view>
#include <vector>

#include "text/alphabets.h"
#include "text/bits.h"
#include "text/room.h"

namespace prefixsort::text {

// Text is coded in segments that know nothing of each other, which bounds a thread's memory.
constexpr size_t kMostSegmentBytes = 128 << 10;
constexpr size_t kMostSegmentFields = 32'000;

// A body that is a random identifier.
struct Identifier {
  uint32_t start;
  Alphabet alphabet;
  uint8_t size;
};

// Where the fields of one segment lie. A body is an identifier, or all digits, or all letters, or empty.
// An LF is always the last byte of its field.
class Boundaries {
 public:
  // A body of this size may be longer.
  static constexpr unsigned kLongBodyBytes = 56;

  // A copy that can live in registers.
  struct View {
    unsigned size(size_t field) const { return starts[field + 1] - starts[field]; }
    unsigned body_size(size_t field) const {
      const uint64_t ends = bits_at(outside, starts[field]) | uint64_t{1} << kLongBodyBytes;
      return std::min<unsigned>(std::countr_zero(ends), size(field));
    }
    unsigned long_body_size(size_t field) const;

    const char* text;         // followed by at least 128 bytes that may be read
    const uint32_t* starts;   // and one for the end, and 8 that may be read
    const uint64_t* outside;  // a bit for each byte that is no part of a body, and 256 that may be read
    size_t count;
  };

  // Takes as much from the front of `text` as fits, and returns how much.
  size_t find(std::string_view text);

  View view() const { return {text_.get(), starts_.get(), outside_.get(), count_}; }
  // In order, and then one that starts after all text.
  std::span<const Identifier> identifiers() const { return identifiers_; }

 private:
  Room<char> text_;
  Room<uint64_t> outside_;
  Room<uint64_t> marks_;
  Room<uint32_t> starts_;
  size_t count_ = 0;
  std::vector<Identifier> identifiers_;
};

}  // namespace prefixsort::text
