#pragma once

#include "client/reading/table_set.h"

namespace prefixsort {

// Cuts a view into `count` stretches. With `evenly`, it reads some keys of each, so as to weigh neither those
// that are hidden nor those that several tables have more than once.
std::vector<KeyBounds> cut_view(TableSet& view, uint64_t count, bool evenly, size_t threads);

}  // namespace prefixsort
