#pragma once

#include "leader/context.h"

namespace prefixsort {

// A *takedown* hides keys from every reader of a table's name until it is lifted. Each job leaves out those
// that are in force when it is submitted, so readers need only be told of the ones that their version's job
// lacked.

// Adds or lifts one, durably, and lists them all.
pb::TakedownList serve_takedown(LeaderContext& context, const pb::TakedownRequest& request);
// Frees the keys and most prefixes of those that were lifted under a job which has ended since.
void forget_lifted_lists(Records& records);

Ids takedowns_in_force(const Records& records, const std::string& table);
// Those whose keys the job's version may still hold.
Ids takedowns_since(const Records& records, const pb::JobRecord& job);
// 0 for none.
uint64_t hash_of_takedowns_since(const Records& records, const pb::JobRecord& job);

}  // namespace prefixsort
