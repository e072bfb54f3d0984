#pragma once

#include "base/node_id.h"

namespace prefixsort {

// No count asks a node for its bookkeeping, so the leader's meter also notes the second hop of a relayed
// call. Under a peer with this bit is what that node itself has sent and received there. It is not in the
// total.
constexpr NodeId kSecondHop = NodeId{1} << 30;
constexpr bool is_second_hop(NodeId peer) { return peer != kNoNode && (peer & kSecondHop) != 0; }

}  // namespace prefixsort
