#pragma once

#include <set>

#include "input/listing/listing.h"

namespace prefixsort {

// For when no time tells what has arrived since an earlier listing: a folder that is renamed into place and
// then gets an entry looks like one that was there, and a file may come while its folder is being listed.
// Returns the paths without which `files` have those `members`, or none. That listing began at `began_ns`.
std::set<Path> find_late_arrivals(const Listing& files, const Members& members, uint64_t began_ns);

}  // namespace prefixsort
