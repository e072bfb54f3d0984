#include "catalog/config/copy_sets.h"

#include <algorithm>
#include <map>
#include <set>

#include "catalog/config/cluster_file.h"

namespace prefixsort {
namespace {

// Fewer machines than this are all each other's partners.
constexpr size_t kLeastRing = 8;
constexpr size_t kLeastPartners = 2;
constexpr size_t kMostMachinesInRack = 64;

}  // namespace

CopySets::CopySets(const ClusterFile& cluster) {
  std::map<std::string, uint32_t> machines;
  std::map<std::string, uint32_t> racks;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    const NodeConfig& config = cluster.nodes[node];
    const auto [machine, is_new] = machines.try_emplace(config.machine, machines.size());
    if (is_new) machines_.push_back({.rack = racks.try_emplace(config.rack, racks.size()).first->second});
    machine_of_.push_back(machine->second);
    if (!config.drained) machines_[machine->second].nodes.push_back(node);
  }
  std::vector<Machine*> ring;
  for (Machine& machine : machines_) {
    machine.position = static_cast<uint32_t>(ring.size());
    if (!machine.nodes.empty()) ring.push_back(&machine);
  }
  std::ranges::sort(ring, {},
                    [](const Machine* machine) { return std::pair(machine->rack, machine->position); });
  has_racks_ = !ring.empty() && ring.front()->rack != ring.back()->rack;
  least_distance_ = static_cast<uint32_t>(std::clamp<size_t>(ring.size() / 4, 1, kMostMachinesInRack));
  pair_up(ring);
}

void CopySets::pair_up(const std::vector<Machine*>& ring) {
  const size_t size = ring.size();
  std::vector<std::set<size_t>> partners(size);
  const auto join = [&](size_t one, size_t other) {
    if (!may_pair(*ring[one], *ring[other])) return;
    partners[one].insert(other);
    partners[other].insert(one);
  };
  for (size_t at = 0; at < size; ++at) {
    for (size_t step = size < kLeastRing ? 1 : (size / 2) - 1; step <= size / 2; ++step)
      join(at, (at + step) % size);
  }
  // In a rack with most of the machines, some face their own. The other racks' machines take those in turn.
  for (size_t at = 0, turn = 0; at < size; ++at) {
    for (size_t tries = 0; tries < size && partners[at].size() < kLeastPartners; ++tries)
      join(at, turn++ % size);
  }
  for (size_t at = 0; at < size; ++at) {
    for (const size_t other : partners[at])
      std::ranges::copy(ring[other]->nodes, std::back_inserter(ring[at]->partners));
  }
}

bool CopySets::may_pair(const Machine& one, const Machine& other) const {
  if (has_racks_) return one.rack != other.rack;
  const auto [low, high] = std::minmax(one.position, other.position);
  return high - low >= least_distance_;
}

bool CopySets::apart(NodeId one, NodeId other) const {
  return std::max(one, other) < machine_of_.size() &&
         may_pair(machines_[machine_of_[one]], machines_[machine_of_[other]]);
}

std::span<const NodeId> CopySets::partners(NodeId node) const {
  if (node >= machine_of_.size()) return {};
  return machines_[machine_of_[node]].partners;
}

}  // namespace prefixsort
