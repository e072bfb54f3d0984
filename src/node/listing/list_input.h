#pragma once

#include "node/context.h"

namespace prefixsort {

// A node's steps in proving a job's lists: see leader/planning/shared_survey.h and
// job/planning/local_survey.h.
pb::ListedInput list_input(NodeContext& node, uint64_t job, const pb::ListInput& request);

}  // namespace prefixsort
