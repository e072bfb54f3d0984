#pragma once

#include "base/workers.h"
#include "node/context.h"

namespace prefixsort {

// Replaces a delta here by a whole copy of its segment. `check` is called often, and may throw to stop.
void flatten_stored(NodeContext& node, const pb::FileName& name, const std::function<void()>& check);

// Call it for each new delta. Every reader holds a key of each layer, so if those would not fit a merge's
// memory, this flattens it at once. A failure is only logged.
void limit_layers(NodeContext& node, const pb::FileName& name);

// Flattens deltas while the node is idle, so that reads stay fast and removed keys give their space back. It
// takes the oldest version that is kept, since the later ones then share that one's file. Nothing is sent,
// and the leader need not know. journal/storing-changes.md has the rivals.
class Compactor {
 public:
  explicit Compactor(NodeContext& node) : node_(node) {}

  // Starts a pass over the store, if that has changed since the last one.
  void step();

 private:
  void run();

  NodeContext& node_;
  std::atomic<bool> running_ = false;
  uint64_t seen_version_ = 0;
  Workers worker_{1, 19};
};

}  // namespace prefixsort
