#pragma once

#include <set>

#include "simulation/cluster.h"

namespace prefixsort {

// Judges what survives from the simulated disks, with none of the product's reasoning.
class SurvivalJudge {
 public:
  using Disks = std::map<NodeId, SimulatedDisk::Files>;
  // A segment, and a machine whose loss it survives. The number after the last machine stands for none.
  using Survivals = std::set<std::pair<FileKey, uint32_t>>;

  SurvivalJudge(const SimulatedNodes& nodes, SimulatedCluster& cluster) : nodes_(nodes), cluster_(cluster) {}

  // Call just before the node fails. Its answers may still be on their way to a leader that has not heard of
  // it.
  void remember(NodeId node) { last_of_life_[{node, nodes_[node].life}] = nodes_[node].disk.files(); }
  // The real disks of the nodes that the leader counts on. A failure that it cannot yet know of is taken
  // to happen just afterwards.
  Disks disks() const;
  // Those of the job's version that have keys.
  std::vector<FileKey> segments_of(uint64_t job) const;
  Survivals survivals(const std::vector<FileKey>& segments) const;
  // Carries out the order, and names a segment that it has made less safe. Nothing if there is none.
  std::string harm_of(const std::function<void()>& order, const std::vector<FileKey>& segments) const;
  bool survives_any_one_loss(uint64_t job) const;
  // How many machines have the segment, whatever the leader knows.
  size_t machines_with(const FileKey& segment) const;

 private:
  const SimulatedNodes& nodes_;
  SimulatedCluster& cluster_;
  std::map<std::pair<NodeId, uint64_t>, SimulatedDisk::Files> last_of_life_;
};

}  // namespace prefixsort
