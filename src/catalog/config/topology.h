#pragma once

#include <span>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// Where keepers and etcd members go. Each machine is stood for by its first node that is not drained.

// Fewer cannot tell a restart from a restore while one is missing.
constexpr size_t kFewestGoodKeepers = 4;

std::vector<NodeId> first_node_of_each_machine(const ClusterFile& cluster);

// That many machines, dealt over the racks. With no racks they are evenly spaced, since people list hosts
// rack by rack.
std::vector<NodeId> spread_machines(const ClusterFile& cluster, size_t count);
// Six keepers if there are that many machines, or five or four if only so few can survive a rack's loss.
std::vector<NodeId> choose_keepers(const ClusterFile& cluster);
// The best machine to join the `chosen`: in the rack with the fewest of them, and far from them in the
// list. Never one of theirs or `shunned`'s, nor a drained one.
std::optional<NodeId> next_machine(const ClusterFile& cluster, std::span<const NodeId> chosen,
                                   NodeId shunned = kNoNode);
// A rack that holds half of the `chosen` or more, so that the rest are no majority.
std::optional<std::string> fatal_rack(const ClusterFile& cluster, std::span<const NodeId> chosen);
// The nodes that run the etcd members.
std::vector<NodeId> etcd_nodes(const ClusterFile& cluster);

struct MemberMove {
  size_t member;
  NodeId heir;
};
// A move that takes an etcd member out of a fatal rack, into one that has fewer.
std::optional<MemberMove> find_member_to_spread(const ClusterFile& cluster);

// Gives a cluster that has grown as many keepers as a new one would get. Some are taken away only if the
// catalogue then survives the loss of any rack, and did not before.
void top_up_keepers(ClusterFile& cluster);
// Adds a keeper if their number is odd and a machine is free. Two majorities of an even number share two
// keepers, so one of them may go back in time.
void even_out_keepers(ClusterFile& cluster);

}  // namespace prefixsort
