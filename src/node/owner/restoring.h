#pragma once

#include "node/context.h"
#include "protocol/backup.pb.h"

namespace prefixsort {

// Makes a segment from one span of a backup. If the base is an earlier state of that span, it fetches only
// the later pieces, and writes a delta.
pb::Receipt restore_range(NodeContext& node, uint64_t job, const pb::RestoreRange& command, const Task& task);

}  // namespace prefixsort
