#pragma once

#include <map>
#include <vector>

#include "job/world.h"

namespace prefixsort {

// Finds the nodes that hold a job up.
class Holdups {
 public:
  explicit Holdups(const World& world) : world_(world) {}

  // Call a few times a second, with the nodes that have ranges.
  void update(const std::vector<NodeId>& owners, int64_t now_ms);

  // The origin that half of the owners wait on, or kNoNode, and for how long they have.
  NodeId suspect() const { return suspect_; }
  int64_t suspected_ms() const { return now_ms_ - suspect_since_ms_; }
  // Those that have lately been the suspect for long, or have missed heartbeats and come back.
  std::vector<NodeId> slow_nodes() const;

 private:
  const World& world_;
  int64_t now_ms_ = 0;
  NodeId suspect_ = kNoNode;
  int64_t suspect_since_ms_ = 0;
  std::vector<bool> silent_;           // by node, since it was up
  std::map<NodeId, int64_t> slow_ms_;  // when each last was
};

}  // namespace prefixsort
