#pragma once

#include <functional>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// Sets or clears the node's `drained` flag. Refuses to leave fewer than three machines.
void set_drained(ClusterFile& cluster, NodeId node, bool drained);
// Waits until all that was confirmed is safe without the node and, if it is up, it has given up its files.
// Returns whether it is up. Throws if something cannot be read. `progress` is told each change.
bool await_drained(const ClusterFile& cluster, NodeId node,
                   const std::function<void(const std::string&)>& progress);
// False once neither the leader nor this host hears from the node.
bool is_running(const ClusterFile& cluster, NodeId node);

}  // namespace prefixsort
