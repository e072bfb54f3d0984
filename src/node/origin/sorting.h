#pragma once

#include "node/context.h"

namespace prefixsort {

// Such a sort, as of an append, fits the room beside another sort, and so need not wait for that.
bool is_small_sort(const Limits& limits, const pb::SortSplits& command);

// Whether it is a piece of a lost node's input, which can be sorted while this node's own waits for the plan.
bool fits_beside(const Limits& limits, const pb::SortSplits& command);

// Sorts splits of a job's input into a source, and puts it in the store.
void sort_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task);

}  // namespace prefixsort
