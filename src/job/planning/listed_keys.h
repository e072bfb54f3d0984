#pragma once

#include "delta/removals.h"
#include "exchange/planning/plan.h"
#include "job/job_files.h"
#include "job/world.h"

namespace prefixsort {

// Most jobs have every origin fetch the whole of the --remove lists. In a merge, a long list is applied *by
// range* instead: its chunks lie on the holders of the base's ranges, which drop the listed keys from the
// base and from the additions alike. journal/removal-lists.md has the reasons.

// How a node's error begins, whichever task passes it on.
constexpr const char* kRemovalsUnfetched = "cannot fetch the keys to remove";

// A shorter list is cheap for every node to fetch, and only then are its matches told apart.
constexpr bool is_applied_by_range(uint64_t listed_keys, uint64_t table_keys) {
  return listed_keys > kMostHashedKeys && listed_keys < table_keys / 4;
}

// Sets the record's `listed_bytes` and `base_credit` if the job is to apply its lists by range. `chunks` are
// its own.
void choose_to_apply_by_range(pb::JobRecord& record, const pb::Dataset& chunks, uint64_t base_distinct_keys);

// The chunks of keys or prefixes to remove that may have some within the bounds, and who has them now.
pb::RemovalChunks place_removals(const pb::Dataset& chunks, const JobFiles& files, const World& world,
                                 const Bounds& bounds);

// Beside this much input a node, the whole lists are cheap, and the keys that stay then prove their share of
// D. Ranges add up only if all readings of a split agree on this, so it must not depend on how splits are
// grouped.
constexpr bool origins_apply_lists(uint64_t node_input_bytes, uint64_t listed_bytes) {
  return listed_bytes == 0 || node_input_bytes > 8 * listed_bytes;
}

}  // namespace prefixsort
