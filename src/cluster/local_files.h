#pragma once

#include "base/error.h"
#include "catalog/config/cluster_file.h"

namespace prefixsort {

// A local cluster keeps its pid files and logs beside the data folders, so that those can be emptied.

inline Path pid_folder(const ClusterFile& cluster) { return cluster.path.parent_path() / "run"; }
inline Path log_folder(const ClusterFile& cluster) { return cluster.path.parent_path() / "logs"; }

inline Path node_pid_file(const ClusterFile& cluster, size_t node) {
  return pid_folder(cluster) / ("node-" + cluster.nodes[node].name + ".pid");
}
inline Path etcd_pid_file(const ClusterFile& cluster, size_t member) {
  return pid_folder(cluster) / ("etcd-" + cluster.etcd[member].machine + ".pid");
}
// Of the `prefixsort etcd` process that looks after the member.
inline Path supervisor_pid_file(const ClusterFile& cluster, size_t member) {
  return pid_folder(cluster) / ("supervisor-" + cluster.etcd[member].machine + ".pid");
}

}  // namespace prefixsort
