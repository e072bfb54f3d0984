#pragma once

#include "input/listing.h"
#include "node/context.h"

namespace prefixsort {

// The files that a pattern matches for this node, with its name in place of {node}.
Listing list_own_files(NodeContext& node, std::string pattern);

// Sorts splits of a job's input into a source, and puts it in the store.
void sort_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task);

}  // namespace prefixsort
