#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "text/lexicon.h"

namespace prefixsort::text {

// Text is coded in segments that know nothing of each other, which bounds a thread's memory.
constexpr size_t kMostSegmentBytes = 128 << 10;
constexpr size_t kMostSegmentFields = 24 << 10;

struct Field {
  uint32_t start;
  uint32_t identity;  // a hash of the body, with the separator's number as its low bits
  uint16_t body_class;
  uint16_t index;  // of a word within its class
  uint8_t size;    // of the body
  uint8_t separator;
  uint16_t cost_bits;  // about what coding it takes, if it is not copied
};

// One segment, cut into fields.
class Segment {
 public:
  // Takes as much from the front of `text` as fits.
  void cut(std::string_view text, const Lexicon& lexicon);

  std::span<const Field> fields() const { return {fields_.data(), field_count_}; }
  // Followed by at least 64 bytes that may be read.
  const char* text() const { return text_.data(); }
  size_t size() const { return size_; }

 private:
  std::string text_;
  size_t size_ = 0;
  std::vector<Field> fields_;
  size_t field_count_ = 0;
};

// Bodies up to this class would be words, if the lexicon had them.
constexpr uint16_t kLastWordlikeClass = run_class(kDecimal, kMostWordBytes);

// The longest that the separator at `text` could be, given `most` bytes of text. 0 if a body starts there.
unsigned separator_size(const char* text, size_t most);

}  // namespace prefixsort::text
