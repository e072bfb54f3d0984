#pragma once

#include <cstddef>

namespace prefixsort {

// A stream of bytes: a file, or a decoder on top of one.
class Source {
 public:
  virtual ~Source() = default;
  // Reads up to `size` bytes, which must be positive. Returns 0 at the end, and from then on.
  virtual size_t read(char* out, size_t size) = 0;
};

}  // namespace prefixsort
