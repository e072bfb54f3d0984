#pragma once

#include "node/context.h"

namespace prefixsort {

// Samples this node's sources among those named, has a few other origins do the same for the rest, and
// merges the results. An origin that fails is left out: a poor sample costs time, never an answer.
pb::Sample take_sample(NodeContext& node, uint64_t job, const pb::TakeSample& request);

}  // namespace prefixsort
