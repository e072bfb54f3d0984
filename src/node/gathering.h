#pragma once

#include "node/context.h"

namespace prefixsort {

// Fetches some of a range's slices whole, for when this node comes to own it.
pb::RangeOutcome gather_range(NodeContext& node, uint64_t job, const pb::GatherRange& command,
                              const Task& task);

}  // namespace prefixsort
