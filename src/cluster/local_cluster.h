#pragma once

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// Starts whichever etcd members and nodes are not running, and returns once all are ready. Returns how
// many nodes it found running.
size_t start_local_cluster(const ClusterFile& cluster);
// Starts one etcd member, unless it runs.
void start_local_member(const ClusterFile& cluster, size_t member);
// Throws if the cluster runs from another copy of its folder, which a change to this one would not reach.
void refuse_running_copy(const ClusterFile& cluster);
// Ends all of the cluster's processes. Their data stays.
void stop_local_cluster(const ClusterFile& cluster);

}  // namespace prefixsort
