#include "cluster/drain.h"

#include <set>

#include "base/error.h"

namespace prefixsort {

void set_drained(ClusterFile& cluster, NodeId node, bool drained) {
  cluster.nodes.at(node).drained = drained;
  std::set<std::string> machines;
  for (const NodeConfig& other : cluster.nodes)
    if (!other.drained) machines.insert(other.machine);
  if (drained && machines.size() < kLeastMachines)
    fail(Fault::kFailed, "draining {} would leave fewer than three machines: add one first",
         cluster.nodes[node].name);
}

}  // namespace prefixsort
