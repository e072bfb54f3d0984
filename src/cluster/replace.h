#pragma once

#include "catalog/config/cluster_file.h"
#include "catalog/keepers/quorum.h"

namespace prefixsort {

// Gives the keeper and the etcd member of `old_node`'s machine to `new_node`'s, or to the best machines if
// that is not given. Refuses unless those are up, and etcd can do without the old member. With no machine
// free, a keeper that is drained or down is dropped. If it is down, its machine's nodes that are down are
// drained.
void move_catalog_roles(ClusterFile& cluster, NodeId old_node, std::optional<NodeId> new_node);
// If etcd has no quorum, gives the members beside the `lost` nodes that do not answer to running machines,
// and drains those nodes. It needs no leader: the members that then wait found a new etcd, which the keepers
// fill. Returns whether it has changed anything.
bool move_lost_members(ClusterFile& cluster, const NodeSet& lost);
// Tops up the keepers after an edit of the racks, with nodes that run. Throws if one that is down would still
// have to make their number even.
void spread_keepers(ClusterFile& cluster);
// The same for a node that is about to be started. Others that do not run may be too, but are chosen only if
// a rack is fatal without them.
void top_up_keepers_with(ClusterFile& cluster, NodeId coming);
// Moves etcd's members out of a rack whose loss would stop it, one at a time, as far as machines of other
// racks run and the cluster can be changed. With an `heir`, to that node or not at all.
void spread_members(const Path& path, std::optional<NodeId> heir = {});
// On real hosts the nodes do this themselves.
void start_moved_members(const ClusterFile& before, const ClusterFile& cluster);
// Returns once the keeper and the etcd member that follow `old_node`'s have caught up, whether it was the
// change from `before` that moved them or an earlier one.
void await_catalog_roles(const ClusterFile& before, const ClusterFile& cluster, NodeId old_node);

}  // namespace prefixsort
