#pragma once

#include <functional>

#include "load/chunk_cutter.h"
#include "load/placement.h"
#include "protocol/rpc.h"

namespace prefixsort {

struct StoreOptions {
  uint64_t job = 0;
  size_t threads = 1;
  // Both are called from all threads. `check` is called often, and may throw to stop.
  std::function<void()> check = [] {};
  std::function<void(uint64_t input_bytes)> stored = [](uint64_t) {};
  int64_t patience_ms = 0;  // with nodes that cannot be reached; other failures are tried for seconds
};

// These store every chunk on two machines, going to other nodes when one fails or stalls.
// The first returns the chunks in the order of their ids.
pb::Dataset store_chunks(Network& network, ChunkCutter& cutter, Placement& placement,
                         const StoreOptions& options);

struct NewChunk {
  ChunkFile file;
  pb::Chunk description;       // but for its id and totals
  std::vector<NodeId> wanted;  // as its holders
};
// Gives the next chunk, or nothing at the end. It is called from all threads, with the check to call often.
using ChunkSource = std::function<std::optional<NewChunk>(const std::function<void()>& check)>;
pb::Dataset store_chunks(Network& network, const ChunkSource& next, Placement& placement,
                         const StoreOptions& options);

// Tries to give each of these chunks a second copy again. Only the leader can say if that is enough.
void copy_again(Network& network, const pb::Shortfall& shortfall, Placement& placement,
                const StoreOptions& options);

}  // namespace prefixsort
