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
  const std::vector<Copy>& find(const Segment& segment, const Separators& separators);

 private:
  // A field that seems to have been seen before.
  struct Repeat {
    uint16_t first;
    uint16_t source;
  };

  std::span<const Repeat> find_repeats(std::span<const Field> fields, const Separators& separators);
  size_t worthwhile_count(std::span<const Field> fields, size_t first, size_t source) const;

  std::vector<Copy> copies_;
  std::vector<uint16_t> line_of_;      // by field
  std::vector<uint16_t> line_starts_;  // and one for the end
  std::vector<uint32_t> latest_;       // by hash: a check << 16 | field
  std::vector<Repeat> repeats_;
};

}  // namespace prefixsort::text
