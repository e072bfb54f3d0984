#pragma once

#include "client/reading/table_set.h"
#include "client/tables.h"

namespace prefixsort {

using Slices = std::vector<OrdinalSpan>;

// Cuts a table, given as all its stored parts, into `count` stretches of about equal bytes. Each cut is
// off by at most one key or a twentieth of a stretch.
std::vector<Slices> cut_evenly(OpenTable& table, std::vector<Part> stored, uint64_t count, size_t threads);

}  // namespace prefixsort
