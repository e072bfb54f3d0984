#pragma once

#include "catalog/cluster_file.h"

namespace prefixsort {

// Sets or clears the node's `drained` flag. Refuses to leave fewer than three machines.
void set_drained(ClusterFile& cluster, NodeId node, bool drained);

}  // namespace prefixsort
