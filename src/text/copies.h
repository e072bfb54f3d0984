#pragma once

#include <vector>

#include "text/fields.h"

namespace prefixsort::text {

// Fields that repeat earlier ones of a single line. The last may have another separator.
struct Copy {
  uint16_t first;  // the number of the first field that it stands for
  uint16_t count;
  uint16_t lines_back;
  uint16_t column;      // of the first source field in its line
  uint16_t line_size;   // the fields of that line, as far as they come before `first`
  uint16_t own_column;  // of `first` in its line
};

// Finds the repeats that are cheaper to copy than to code again.
class CopyFinder {
 public:
  const std::vector<Copy>& find(const TextSegment& segment, const Lexicon& lexicon);
  // About what the last copies save.
  size_t saved_bits() const { return saved_bits_; }

 private:
  std::vector<Copy> copies_;
  size_t saved_bits_ = 0;
  Room<uint16_t> line_of_;
  Room<uint16_t> line_starts_;
  Room<uint32_t> latest_;
  Room<uint32_t> repeats_;
};

}  // namespace prefixsort::text
