#pragma once

#include <cstdint>

#include "input/line_reader.h"

namespace prefixsort {

struct ReadAheadOptions {
  uint64_t distance_bytes = 0;
  bool drop_behind = false;  // take what has been read out of the page cache, to leave room for other files
  bool even_if_cached = false;  // otherwise it starts only once the process has had to read a disk
};

// Gives the same pieces, and brings them into the page cache ahead of their readers. The disk then works
// while their threads sort.
InputPieces read_ahead(InputPieces pieces, ReadAheadOptions options);

}  // namespace prefixsort
