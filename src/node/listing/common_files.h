#pragma once

#include "node/listing/fixed_listing.h"

namespace prefixsort {

void add_samples(const Listing& files, pb::ListedInput& listed);

// Confirms that each `--local` file of these listings is read once, as job/planning/file_owners.h asks.
// Throws kBadInput, naming the nodes, if not.
void compare_listings(NodeContext& node, const FileLister::Patterns& patterns,
                      const pb::CompareListings& listings);

}  // namespace prefixsort
