#pragma once

#include "input/listing/listing.h"

namespace prefixsort {

constexpr size_t kProbeBytes = 8 << 10;

// Reads a few lines at every `step_bytes` of some pieces, and gives them to `take` until that says no.
// Returns whether they stand for all: objects, compressed files and long lines cannot be probed.
bool probe_lines(const Listing& files, const ListedPieces& pieces, uint64_t step_bytes,
                 const std::function<bool(std::string_view lines)>& take);

}  // namespace prefixsort
