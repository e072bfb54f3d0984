#pragma once

#include "node/context.h"

namespace prefixsort {

// Sorts splits of a job's input into a source, and puts it in the store.
void sort_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task);

// Reads the splits' files only to digest them.
pb::FileDigests digest_splits(NodeContext& node, const pb::SortSplits& command, const Task& task);
// As the sort found them. Throws kMissing after a restart.
pb::FileDigests digests_of_source(NodeContext& node, uint64_t job, uint64_t source);

}  // namespace prefixsort
