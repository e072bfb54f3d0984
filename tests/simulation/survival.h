#pragma once

#include <set>

#include "simulation/cluster.h"

namespace prefixsort {

// Judges what survives from the simulated disks, with none of the product's reasoning.
class SurvivalJudge {
 public:
  // Good until the simulation's next step.
  using Disks = std::map<NodeId, std::map<FileKey, const pb::FileInfo*>>;

  SurvivalJudge(const SimulatedNodes& nodes, SimulatedCluster& cluster) : nodes_(nodes), cluster_(cluster) {}

  // Call just before the node fails. Its answers may still be on their way to a leader that has not heard of
  // it.
  void remember(NodeId node);
  // The real disks of the nodes that the leader counts on. A failure that it cannot yet know of is taken
  // to happen just afterwards.
  Disks disks(bool without_rot = false) const;
  // Those of the job's version that have keys.
  std::vector<FileKey> segments_of(uint64_t job) const;
  // Carries out the order, and names a segment that it has made less safe. Nothing if there is none.
  // Rotten copies do not count here, whether or not a node has found that out.
  std::string harm_of(const std::function<void()>& order, const std::vector<FileKey>& segments,
                      size_t copies = 2) const;
  bool survives_any_one_loss(uint64_t job) const;
  // How many machines have the segment, whatever the leader knows.
  size_t machines_with(const FileKey& segment) const;

 private:
  struct Remembered {
    SimulatedDisk::Files files;
    std::set<FileKey> rotten;
  };
  // The machines whose loss the segment would not survive. The number after the last one stands for none.
  std::vector<uint32_t> fatal_losses(Disks& disks, const FileKey& segment) const;

  const SimulatedNodes& nodes_;
  SimulatedCluster& cluster_;
  std::map<std::pair<NodeId, uint64_t>, Remembered> last_of_life_;
};

}  // namespace prefixsort
