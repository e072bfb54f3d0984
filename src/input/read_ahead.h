#pragma once

#include <cstdint>

#include "input/line_reader.h"

namespace prefixsort {

struct ReadAheadOptions {
  uint64_t distance_bytes = 0;  // the most
  bool drop_behind = false;  // take what has been read out of the page cache, to leave room for other files
  bool at_once = false;  // otherwise the distance grows only with the time that cores have waited for a disk
};

// Gives the same pieces, and brings them into the page cache ahead of their readers. The disk then works
// while their threads sort.
InputPieces read_ahead(InputPieces pieces, ReadAheadOptions options);

}  // namespace prefixsort
