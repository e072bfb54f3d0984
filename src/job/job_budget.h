#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "base/node_id.h"

namespace prefixsort {

// The sorting bytes that a job has provably left under its bound, whatever its open ranges turn out to cost.
// All that is done again, or done in case, is paid from here first. docs/byte-bound.md has the prices.
class JobBudget {
 public:
  uint64_t bytes() const { return bytes_; }
  void add(uint64_t bytes) { bytes_ += bytes; }
  // Takes all or nothing.
  bool take(uint64_t bytes);

  // A call between the two has failed, or, with no `peer`, the node's own work.
  void note_trouble(NodeId node, NodeId peer = kNoNode);
  void note_straggler(NodeId node) { straggler_ = node; }
  bool troubled() const { return latest_ != kNoNode || straggler_ != kNoNode; }
  // A bad link has two ends. The one at fault has had trouble with more nodes than the other.
  NodeId at_fault() const;

 private:
  uint64_t bytes_ = 0;
  std::map<NodeId, std::set<NodeId>> troubles_;
  NodeId latest_ = kNoNode;
  NodeId straggler_ = kNoNode;
};

}  // namespace prefixsort
