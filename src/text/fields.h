#pragma once

#include <span>
#include <string_view>

#include "text/boundaries.h"
#include "text/lexicon.h"

namespace prefixsort::text {

struct Field {
  uint8_t separator() const { return identity; }

  uint32_t identity;  // a hash of the body, with the separator's number as its low bits
  Body body;
};

// One segment, cut into fields.
class TextSegment {
 public:
  // Takes as much from the front of `text` as fits, and returns how much.
  size_t cut(std::string_view text, const Lexicon& lexicon);

  std::span<const Field> fields() const { return {fields_.get(), boundaries_.view().count}; }
  // The numbers of those that are runs or spelled.
  std::span<const uint16_t> wordless() const { return {unknown_.get(), unknown_count_}; }
  // Followed by at least 64 bytes that may be read. `field` may be one past the last.
  const char* text_of(size_t field) const {
    return boundaries_.view().text + boundaries_.view().starts[field];
  }
  size_t size() const { return text_of(fields().size()) - text_of(0); }
  size_t body_size(size_t field, const Separators& separators) const {
    return boundaries_.view().size(field) - size_of(separators[fields()[field].separator()]);
  }

 private:
  Boundaries boundaries_;
  Room<Field> fields_;
  Room<uint16_t> unknown_;
  size_t unknown_count_ = 0;
};

}  // namespace prefixsort::text
