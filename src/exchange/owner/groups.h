#pragma once

#include <cmath>
#include <cstdint>

#include "base/node_id.h"
#include "protocol/timing.h"

namespace prefixsort {

// For the exchange in two hops, n nodes are dealt to about √n groups. A holder asks one node of each group,
// its *middle* there, for the slices of all of that group's origins. Nodes of the same rank in their groups
// have the same middles, and a middle calls each origin once for all of them.
class Groups {
 public:
  explicit Groups(size_t nodes)
      : nodes_(static_cast<NodeId>(nodes)), groups_(static_cast<NodeId>(std::lround(std::sqrt(nodes)))) {}

  NodeId middle(NodeId holder, NodeId origin) const {
    const NodeId group = origin % groups_;
    const NodeId members = 1 + ((nodes_ - 1 - group) / groups_);
    return group + (groups_ * (holder / groups_ % members));
  }

  // How long a middle waits for the next of its holders and for an origin, and a holder for a middle.
  int64_t gathering_ms() const { return heartbeat_ms(nodes_); }
  int64_t origin_patience_ms() const { return overdue_limit_ms(nodes_); }
  int64_t middle_patience_ms() const { return 2 * origin_patience_ms(); }

  // Whether the calls that a node saves take longer than the second trip of its slices would. On a virtual
  // machine at 100 Mbit/s a call takes as long as 33 KB do, and front-coded keys pack to under half.
  bool saves_time(uint64_t front_coded_bytes) const {
    constexpr uint64_t kCallBytes = 64 << 10;
    constexpr uint64_t kWaitingCalls = 16;  // for the slowest member of a group
    return (front_coded_bytes / nodes_ / kCallBytes) + (2 * uint64_t{groups_}) + kWaitingCalls < nodes_;
  }

 private:
  NodeId nodes_;
  NodeId groups_;
};

}  // namespace prefixsort
