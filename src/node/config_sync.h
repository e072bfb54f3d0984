#pragma once

#include "node/context.h"

namespace prefixsort {

// Keeps this host's cluster file and secrets level with the other hosts'. Commands send each change to all
// nodes, so this is for those that were down or cut off then.
class ConfigSync {
 public:
  explicit ConfigSync(NodeContext& node) : node_(node) {}

  // Takes the offer if it is newer, and answers with this host's bundle. Thread-safe.
  pb::ConfigBundle exchange(const pb::ConfigBundle& offer);
  // Now and then compares revisions with the leader, or with any node if there is none. Blocks.
  void step(NodeId leader);

 private:
  NodeContext& node_;
  int64_t next_ms_ = 0;
};

}  // namespace prefixsort
