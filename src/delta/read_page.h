#pragma once

#include "delta/segment.h"

namespace prefixsort {

// The page (page.h) that answers the request. Blocks go as they are stored if the reader can decode them, and
// it then merges the deltas in too, so the holder does next to nothing. A look-up, a small read and a file of
// an old version get blocks that need no model.
std::string read_page(const Segment& segment, const pb::ReadBlocks& request, size_t max_bytes);

}  // namespace prefixsort
