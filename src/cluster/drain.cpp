#include "cluster/drain.h"

#include <set>
#include <thread>

#include "client/status.h"

namespace prefixsort {

void set_drained(ClusterFile& cluster, NodeId node, bool drained) {
  cluster.nodes.at(node).drained = drained;
  std::set<std::string> machines;
  for (const NodeConfig& other : cluster.nodes)
    if (!other.drained) machines.insert(other.machine);
  if (drained && machines.size() < kLeastMachines)
    fail(Fault::kFailed, "draining {} would leave fewer than three machines: add one first",
         cluster.nodes[node].name);
  cluster.save();
}

void await_drained(const ClusterFile& cluster, NodeId node, const std::function<void(uint64_t)>& progress) {
  ClusterClient client(cluster);
  for (uint64_t last_files = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const pb::StatusReply status = fetch_status(client);
    if (static_cast<int>(node) >= status.nodes_size())
      fail(Fault::kFailed, "the leader does not know {}: copy the cluster file to every host",
           cluster.nodes[node].name);
    const uint64_t files = status.nodes(static_cast<int>(node)).files();
    if (files == 0) return;
    if (std::exchange(last_files, files) != files) progress(files);
  }
}

}  // namespace prefixsort
