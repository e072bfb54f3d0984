#pragma once

#include "node/context.h"
#include "sorter/runs.h"

namespace prefixsort {

// A job's removals. The first call fetches their chunks, as `load` bytes, and sorts them. It waits for no
// other sort, and ends with the job. The check is called often, and may throw to stop.
std::shared_ptr<const Removals> fetch_removals(NodeContext& node, uint64_t job,
                                               const std::function<void()>& callers_check);

// Where the lists are applied by range: only some of their chunks.
std::shared_ptr<const Removals> fetch_listed_keys(NodeContext& node, uint64_t job,
                                                  const pb::RemovalChunks& chunks,
                                                  const std::function<void()>& check);

// The next page of a chunk; none past its end.
// Those up to that record, or null for 0.
std::shared_ptr<const Marks> fetch_marks(NodeContext& node, uint64_t job, uint64_t last,
                                         const std::function<void()>& check);
// Notes which of those a merge's sorted keys clear.
void note_revived(NodeContext& node, uint64_t job, uint64_t last, const Runs& runs,
                  pb::SourceMetadata& metadata, const std::function<void()>& check);

std::string read_chunk(NodeContext& node, const pb::ReadFile& request);

}  // namespace prefixsort
