#pragma once

#include "node/context.h"

namespace prefixsort {

// Pulls a range from its origins, stores it as a segment, and sends the recovery file to its holder.
// A failure is in the outcome, with what it cost. Never throws.
pb::RangeOutcome run_range(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                           AttemptBudget& budget);

}  // namespace prefixsort
