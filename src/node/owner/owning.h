#pragma once

#include "node/context.h"

namespace prefixsort {

// Opens the connections that this node's ranges will need, while it waits for the other nodes' sorts, and as
// far as the prefixes that its own `source` has proven pay for them. Among 800 nodes that takes some seconds.
void dial_origins(NodeContext& node, const pb::FileName& source, const Task& task);

// Pulls a range from its origins, stores it as a segment, and sends the recovery file to its holder.
// A failure is in the outcome, with what it cost. Never throws.
pb::RangeOutcome run_range(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                           AttemptBudget& budget);

}  // namespace prefixsort
