#pragma once

#include <cstdint>

#include "input/line_reader.h"

namespace prefixsort {

struct ReadAheadOptions {
  uint64_t distance_bytes = 0;  // the most
  bool drop_behind = false;  // take what has been read out of the page cache, to leave room for other files
  // Fetches the whole distance from the start. That is for tests, whose files are cached and would never be
  // fetched. Elsewhere the fresh pages cost more than they gain, until cores have waited for a disk. See
  // journal/data-path.md.
  bool at_once = false;
};

// Gives the same pieces, and brings them into the page cache ahead of their readers. The disk then works
// while their threads sort.
InputPieces read_ahead(InputPieces pieces, ReadAheadOptions options);

}  // namespace prefixsort
