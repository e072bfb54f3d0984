#pragma once

#include "text/model.h"

namespace prefixsort::text {

// How far past the end of the text the last field may be written.
constexpr size_t kTextSlackBytes = kMostRunBytes + 2 * sizeof(Word);

// A segment whose lanes have been read, but for the copies' numbers. See read_segment for how far each
// part may be overrun.
struct Parts {
  std::span<const uint32_t> symbols;  // each with its mark << 24
  std::span<const uint8_t> spelling;  // followed by 32 of kEndOfWord
  std::string_view index_bits;
  std::string_view digit_bits;
  LaneReader numbers;
  const char* end;  // of the lanes
};

// Where a field's body lies in the segment's text.
struct Place {
  uint32_t start;
  uint32_t end;
};

// Turns symbols into text, and returns its size, or 0 for damage. The last two are room for each field
// that a segment may have, and for two more than there are symbols.
size_t build_text(const Model& model, const Parts& parts, std::span<char> text, Place* places,
                  uint16_t* line_starts);

}  // namespace prefixsort::text
