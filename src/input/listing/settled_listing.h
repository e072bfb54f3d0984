#pragma once

#include "input/listing/listing.h"

namespace prefixsort {

struct TimedListing {
  Listing files;
  uint64_t began_ns = 0;
  uint64_t ended_ns = 0;
};

// A walk takes time, so it may see a file that is moved meanwhile twice, or never. This calls `walk` until
// two in a row agree. If files keep arriving, it gives a walk that has all the files of the earlier ones, and
// whose own are still there in the next. If files keep leaving, it throws kBadInput and names one.
TimedListing settle_listing(const std::function<Listing()>& walk);

}  // namespace prefixsort
