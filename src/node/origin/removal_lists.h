#pragma once

#include "node/context.h"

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
std::string read_chunk(NodeContext& node, const pb::ReadFile& request);

}  // namespace prefixsort
