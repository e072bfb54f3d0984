#pragma once

#include "base/error.h"
#include "catalog/config/cluster_file.h"
#include "catalog/keepers/keeper.h"
#include "cluster/process.h"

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

// `rm` must work on a full disk, so a start may draw on a keeper's reserve.
inline void save_pid(const ClusterFile& cluster, const Process& process, const Path& pid_file) {
  const Reserve reserve = Keeper::reserve_of(cluster.nodes.at(cluster.keepers.at(0)).dir / "catalog");
  reserve.draw_for([&] { process.save(pid_file); });
}

}  // namespace prefixsort
