#pragma once

#include <vector>

#include "text/fields.h"

namespace prefixsort::text {

// Fields that repeat earlier ones of a single line. The last may have another separator.
struct Copy {
  uint16_t first;  // the number of the first field that it stands for
  uint16_t count;
  uint16_t lines_back;
  uint16_t column;     // of the first source field in its line
  uint16_t line_size;  // the fields of that line, as far as they come before `first`
};

// Finds the repeats that are cheaper to copy than to code again.
class CopyFinder {
 public:
  const std::vector<Copy>& find(const Segment& segment, const Separators& separators);

 private:
  struct Candidate {
    int saved_bits = 0;
    size_t source = 0;
    size_t count = 0;
  };

  void consider(std::span<const Field> fields, size_t first, size_t source, Candidate& best) const;

  std::vector<Copy> copies_;
  std::vector<uint16_t> line_of_;      // by field
  std::vector<uint16_t> line_starts_;  // and one for the end
  std::vector<uint16_t> latest_;       // by hash of one, two and four fields
};

}  // namespace prefixsort::text
