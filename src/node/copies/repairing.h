#pragma once

#include "node/context.h"

namespace prefixsort {

pb::FileName new_recovery_name(uint64_t job, uint64_t attempt);
// Sends a recovery file or a delta, or a parcel of one.
pb::Receipt send_draft(NodeContext& node, const Draft& draft, const pb::FileName& name, NodeId target,
                       Charge charge, const Task& task, bool is_parcel = false);
// For the sender of the file, which has that.
pb::Receipt without_metadata(pb::Receipt receipt);

// Sends another recovery file of a segment, for sources that no longer count as a second copy.
pb::Receipt protect_range(NodeContext& node, Charge charge, const pb::Protect& command, const Task& task);
// The other end of a parcel's trip.
void store_parcel(NodeContext& node, const KeyFile& parcel, const pb::FileName& name);

pb::Receipt rebuild_segment(NodeContext& node, Charge charge, const pb::Rebuild& command, const Task& task);

}  // namespace prefixsort
