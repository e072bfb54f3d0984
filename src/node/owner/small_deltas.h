#pragma once

#include "node/context.h"

// A small delta never has a file of its own. Those that a node finishes at about the same time go to their
// second holder in one call, and each holder stores them in one bundle (delta/bundle.h). On the way in, a
// tiny one is merged with the small deltas below it, so that frequent commits leave no deep stacks.
namespace prefixsort {

// Returns once it is durable here and its target, if any, has answered or been given up. Take the ticket as
// the update starts, so that others wait for it.
void store_small_delta(NodeContext& node, uint64_t job, DeltaGroups::Ticket& ticket, SmallDelta& delta);

pb::StoredDeltas receive_deltas(NodeContext& node, uint64_t job, const pb::StoreDeltas& request);

}  // namespace prefixsort
