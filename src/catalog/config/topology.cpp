#include "catalog/config/topology.h"

#include <algorithm>
#include <set>

namespace prefixsort {
namespace {

constexpr size_t kMostKeepers = 6;

size_t count_in_rack(const ClusterFile& cluster, std::span<const NodeId> nodes, const std::string& rack) {
  if (rack.empty()) return 0;
  return std::ranges::count_if(nodes, [&](NodeId node) { return cluster.nodes[node].rack == rack; });
}

// False if no machine is free, or if the catalogue would no longer survive the loss of any rack.
bool add_keeper(ClusterFile& cluster) {
  std::vector<NodeId> keepers = cluster.keepers;
  const std::optional<NodeId> next = next_machine(cluster, keepers);
  if (!next) return false;
  keepers.push_back(*next);
  if (keepers.size() > kFewestGoodKeepers && fatal_rack(cluster, keepers) &&
      !fatal_rack(cluster, cluster.keepers))
    return false;
  cluster.keepers = std::move(keepers);
  return true;
}

// `count` keepers of which no rack holds half, with as many of the present ones as can stay.
std::optional<std::vector<NodeId>> respread_keepers(const ClusterFile& cluster, size_t count) {
  std::vector<NodeId> keepers;
  const auto fits = [&](NodeId node) {
    return keepers.size() < count &&
           2 * (count_in_rack(cluster, keepers, cluster.nodes[node].rack) + 1) < count;
  };
  for (const NodeId node : cluster.keepers)
    if (fits(node)) keepers.push_back(node);
  while (keepers.size() < count) {
    const std::optional<NodeId> next = next_machine(cluster, keepers);
    if (!next || !fits(*next)) return std::nullopt;
    keepers.push_back(*next);
  }
  return keepers;
}

}  // namespace

std::vector<NodeId> first_node_of_each_machine(const ClusterFile& cluster) {
  std::set<std::string> machines;
  std::vector<NodeId> firsts;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (machines.insert(cluster.nodes[node].machine).second) firsts.push_back(node);
  return firsts;
}

std::vector<NodeId> spread_machines(const ClusterFile& cluster, size_t count) {
  const std::vector<NodeId> firsts = first_node_of_each_machine(cluster);
  const bool has_racks = !cluster.nodes[0].rack.empty();
  std::vector<NodeId> chosen;
  for (size_t turn = 0; turn < count; ++turn)
    chosen.push_back(has_racks ? next_machine(cluster, chosen).value_or(kNoNode)
                               : firsts[turn * firsts.size() / count]);
  std::ranges::sort(chosen);
  return chosen;
}

std::vector<NodeId> choose_keepers(const ClusterFile& cluster) {
  const size_t most = std::min(first_node_of_each_machine(cluster).size(), kMostKeepers);
  for (size_t count = most; count >= kFewestGoodKeepers; --count)
    if (std::vector<NodeId> keepers = spread_machines(cluster, count); !fatal_rack(cluster, keepers))
      return keepers;
  return spread_machines(cluster, most);
}

std::optional<NodeId> next_machine(const ClusterFile& cluster, std::span<const NodeId> chosen,
                                   NodeId shunned) {
  std::set<std::string> taken;
  for (const NodeId node : chosen) taken.insert(cluster.nodes[node].machine);
  if (shunned != kNoNode) taken.insert(cluster.nodes[shunned].machine);
  std::vector<NodeId> free;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (!cluster.nodes[node].drained && taken.insert(cluster.nodes[node].machine).second)
      free.push_back(node);
  if (free.empty()) return std::nullopt;
  return std::ranges::min(free, {}, [&](NodeId node) {
    int64_t distance = INT64_MAX;
    for (const NodeId other : chosen) distance = std::min(distance, std::abs(int64_t{node} - other));
    return std::pair(count_in_rack(cluster, chosen, cluster.nodes[node].rack), -distance);
  });
}

std::optional<std::string> fatal_rack(const ClusterFile& cluster, std::span<const NodeId> chosen) {
  for (const NodeId node : chosen)
    if (2 * count_in_rack(cluster, chosen, cluster.nodes[node].rack) >= chosen.size())
      return cluster.nodes[node].rack;
  return std::nullopt;
}

std::vector<NodeId> etcd_nodes(const ClusterFile& cluster) {
  std::vector<NodeId> nodes;
  nodes.reserve(cluster.etcd.size());
  for (const EtcdConfig& member : cluster.etcd) nodes.push_back(cluster.node_of(member));
  return nodes;
}

void top_up_keepers(ClusterFile& cluster) {
  while (cluster.keepers.size() < kMostKeepers && add_keeper(cluster)) {
  }
  for (size_t count = kMostKeepers; count >= kFewestGoodKeepers && fatal_rack(cluster, cluster.keepers);
       --count)
    cluster.keepers = respread_keepers(cluster, count).value_or(cluster.keepers);
}

std::optional<MemberMove> find_member_to_spread(const ClusterFile& cluster) {
  const std::vector<NodeId> members = etcd_nodes(cluster);
  const std::optional<std::string> rack = fatal_rack(cluster, members);
  const std::optional<NodeId> heir = next_machine(cluster, members);
  if (!rack || !heir ||
      count_in_rack(cluster, members, cluster.nodes[*heir].rack) + 1 >=
          count_in_rack(cluster, members, *rack))
    return std::nullopt;
  const auto crowded =
      std::ranges::find(members, *rack, [&](NodeId node) { return cluster.nodes[node].rack; });
  return MemberMove{static_cast<size_t>(crowded - members.begin()), *heir};
}

void even_out_keepers(ClusterFile& cluster) {
  if (cluster.keepers.size() % 2 == 1) add_keeper(cluster);
}

}  // namespace prefixsort
