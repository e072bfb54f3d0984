#pragma once

#include "job/planning/update_plan.h"

namespace prefixsort {

// A merge of few keys gets a plan with a range for each of the base's that it *touches*. Each stretch of the
// others is one *gap*, which needs no attempt. So the work follows the change, whatever the table's size.
//
//   the base's ranges   0 1 2 3 4 5 6 7 8 9      a key is added to 2, and a prefix reaches from 5 to 8
//   the plan's          [gap] 2 [gap] 5 [dropped] 8 [gap]

// A job's --remove lists and prefixes.
struct RemovedKeys {
  KeyList keys;
  KeyList prefixes;
};

struct GapPlan {
  pb::Plan plan;
  uint64_t manifest_bytes = 0;  // what its manifest costs, beyond a line for each attempt
};

// With the keys to remove, the night's sample must have all keys to add. Without, it removes none, and each
// source reaches all ranges from its first key to its last. Nothing if there would be no gap, or the bound
// cannot pay.
std::optional<GapPlan> plan_gaps(const Night& night, const RemovedKeys* removed, const pb::JobRecord& job,
                                 ClusterShape cluster, const Sizing& sizing);

}  // namespace prefixsort
