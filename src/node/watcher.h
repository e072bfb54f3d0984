#pragma once

#include <array>
#include <atomic>

#include "node/context.h"

namespace prefixsort {

// In a large cluster heartbeats are too rare to show a silent node soon. So each node calls two others, and
// tells the leader if one does not answer. The leader checks for itself. See protocol/timing.h.
class Watcher {
 public:
  explicit Watcher(NodeContext& node) : node_(node) {}

  // Call at each tick.
  void step(NodeId leader);

 private:
  NodeContext& node_;
  int64_t next_ms_ = 0;
  std::array<std::atomic<unsigned>, kWatchers> misses_{};  // in a row
};

}  // namespace prefixsort
