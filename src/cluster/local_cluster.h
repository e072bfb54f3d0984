#pragma once

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// Starts whichever etcd members and nodes are not running, and returns once all are ready. Returns the
// nodes that it has started.
std::vector<NodeId> start_local_cluster(const ClusterFile& cluster);
void restart_local_nodes(const ClusterFile& cluster, const std::vector<NodeId>& nodes);
// Starts one etcd member, unless it runs.
void start_local_member(const ClusterFile& cluster, size_t member);
// Throws if the cluster runs from another copy of its folder, which a change to this one would not reach.
void refuse_running_copy(const ClusterFile& cluster);
// Ends all of the cluster's processes. Their data stays.
void stop_local_cluster(const ClusterFile& cluster);

}  // namespace prefixsort
