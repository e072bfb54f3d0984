#pragma once

#include "delta/segment.h"

namespace prefixsort {

// The first changes from one segment to another, read from the deltas above the last layer that they share.
// The page is `declined` if they share none, or if those deltas' cursors would not fit `cursor_bytes`.
pb::ChangePage read_change_page(const Segment& before, const Segment& after, const pb::ReadChanges& request,
                                size_t page_bytes, uint64_t cursor_bytes);

}  // namespace prefixsort
