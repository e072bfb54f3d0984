#pragma once

#include "exchange/owner/attempt_budget.h"
#include "node/context.h"

namespace prefixsort {

// Fetches what has changed in a range whose base is here, and stores that as a delta, here and on the base's
// other holder. Notes in `outcome` what it has made, and whom it had trouble with.
void update_range(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                  AttemptBudget& budget, pb::RangeOutcome& outcome);
// The same for a range that has been sorted by heads, into the draft at `segment`.
void store_as_delta(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                    const Path& segment, const Bounds& bounds, pb::RangeOutcome& outcome);

}  // namespace prefixsort
