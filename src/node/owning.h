#pragma once

#include "node/context.h"

namespace prefixsort {

// Pulls a range from its origins, stores it as a segment, and sends the recovery file to its holder.
// A failure is in the outcome, with what it cost.
pb::RangeOutcome run_range(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                           AttemptBudget& budget);

// Runs an attempt, and notes in its outcome how it failed and what it has spent. Never throws.
pb::RangeOutcome run_attempt(NodeContext& node, uint64_t job, uint64_t plan_epoch, const Task& task,
                             const AttemptBudget& budget, const std::function<void(pb::RangeOutcome&)>& work);

}  // namespace prefixsort
