#pragma once

#include "catalog/cluster_file.h"

namespace prefixsort {

// Gives the keeper and the etcd member of `old_node`'s machine to `new_node`'s, or to the best machines if
// that is not given. Refuses unless those are up, and etcd can do without the old member. With no machine
// free, a keeper that is drained or down is dropped. One that is down is drained too.
void move_catalog_roles(ClusterFile& cluster, NodeId old_node, std::optional<NodeId> new_node);
// Returns once the keepers and the etcd members are those of the file, and the new ones have caught up.
void await_catalog_roles(const ClusterFile& before, const ClusterFile& cluster);

}  // namespace prefixsort
