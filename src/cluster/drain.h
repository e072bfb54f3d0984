#pragma once

#include <functional>

#include "catalog/cluster_file.h"

namespace prefixsort {

// Sets or clears the node's `drained` flag and saves the file. Refuses to leave fewer than three machines.
void set_drained(ClusterFile& cluster, NodeId node, bool drained);
// Returns once the node holds no file. `progress` is called whenever their number changes.
void await_drained(const ClusterFile& cluster, NodeId node,
                   const std::function<void(uint64_t files)>& progress);

}  // namespace prefixsort
