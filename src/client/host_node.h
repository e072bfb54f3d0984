#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "base/node_id.h"
#include "catalog/stamp.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

class ClockWitnesses;

// What a client that runs inside a node gets from it, to shorten look-ups. All is thread-safe, and never
// waits.
struct HostNode {
  NodeId self = kNoNode;
  std::function<bool(Stamp)> is_current;  // see Catalog
  // The node's answer, unless that would need its disk.
  std::function<std::optional<std::string>(const pb::ReadBlocks&)> read_cached;
  std::function<bool()> has_job;
  uint64_t view_bytes = 0;                     // that cached views may take
  std::atomic<int64_t>* free_bytes = nullptr;  // of the node's spill buffers, which lend them that
  ClockWitnesses* witnesses = nullptr;
};

}  // namespace prefixsort
