#pragma once

#include "input/listing/listing.h"

namespace prefixsort {

// A walk takes time, so it may see a file that is moved meanwhile twice, or never. This calls `walk` until
// two in a row agree. If files keep arriving, it gives a walk that has all the files of the earlier ones, and
// whose own are still there in the next. If files keep leaving, or one is moved past the walks, it throws
// kBadInput and names one. An `earlier` listing counts as a walk before the first.
Listing settle_listing(const std::function<Listing()>& walk,
                       const std::optional<Listing>& earlier = std::nullopt);

// The path of a file that has left, or nothing. What was written since `began_ns` is an arrival, which may
// have had a name for the meantime.
std::string find_leaver(const Listing& earlier, const Listing& later, uint64_t began_ns = UINT64_MAX);

uint64_t unix_ns();

}  // namespace prefixsort
