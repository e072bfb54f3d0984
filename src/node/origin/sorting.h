#pragma once

#include "node/context.h"

namespace prefixsort {

// Sorts splits of a job's input into a source, and puts it in the store.
void sort_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task);

}  // namespace prefixsort
