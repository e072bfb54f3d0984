#pragma once

#include <vector>

#include "protocol/calls.h"

namespace prefixsort {

// Tells a slow call from a stalled one, by asking the nodes that work on it for a sign of life.
class StallWatch {
 public:
  StallWatch(Network& network, std::vector<NodeId> nodes, Charge charge = {});

  // Call this often while waiting. Throws kUnreachable once a node has been silent for some seconds.
  void check();
  // The node has done its share, so it may go silent.
  void release(NodeId node) { std::erase(nodes_, node); }

 private:
  Calls probes_;
  std::vector<NodeId> nodes_;
  Charge charge_;
  int64_t next_probe_ms_;
};

}  // namespace prefixsort
