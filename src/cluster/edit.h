#pragma once

#include <functional>

#include "catalog/cluster_file.h"

namespace prefixsort {

// Takes the cluster file and secrets from the running keepers if theirs are newer. Returns the file.
ClusterFile pull_config(const Path& path);

struct Edited {
  ClusterFile cluster;
  std::vector<std::string> absent;    // nodes that did not answer; they fetch it when they return
  std::vector<std::string> refusals;  // why others could not store it
};

// Sends this host's cluster file and secrets to every node.
Edited push_config(const Path& path);
// Applies `change` to the newest cluster file, saves that as the next revision, and sends it to every node.
Edited edit_cluster(const Path& path, const std::function<void(ClusterFile&)>& change);

}  // namespace prefixsort
