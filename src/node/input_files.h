#pragma once

#include "input/listing.h"
#include "node/context.h"

namespace prefixsort {

using Patterns = google::protobuf::RepeatedPtrField<std::string>;

// The files that the patterns match here. For `local` input, {node} stands for this node's name.
Listing list_files(NodeContext& node, const Patterns& patterns, bool local, ListingCutoff cutoff = {});
pb::ListedInput list_input(NodeContext& node, const pb::ListInput& request);
// The files that a job fixed as its input, but for the known ones. Throws kBadInput, naming them, if they are
// no longer as they were.
Listing list_fixed_input(NodeContext& node, const pb::SortSplits& command);

}  // namespace prefixsort
