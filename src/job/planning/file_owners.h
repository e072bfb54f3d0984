#pragma once

#include "job/planning/known_files.h"

namespace prefixsort {

// Gives each `--local` file to one node, though several may see it: those of one host, or all that mount it.
// Empties each of `listings` that has a sample in common with an earlier one, or with one that is `fixed`.
// Returns what some nodes must yet confirm, by a ListInput that fails if a file would be read twice or never.
std::map<NodeId, pb::CompareListings> give_files_owners(Listings& listings, const Listings& fixed = {});

}  // namespace prefixsort
