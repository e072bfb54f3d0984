#include "cluster/replace.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "catalog/etcd_client.h"
#include "catalog/topology.h"
#include "client/status.h"
#include "cluster/call_nodes.h"
#include "cluster/drain.h"
#include "cluster/keeper_calls.h"
#include "cluster/layout.h"
#include "cluster/local_cluster.h"

namespace prefixsort {
namespace {

constexpr int64_t kCatchUpMs = 120'000;

// The position among `nodes` of the one on this node's machine.
std::optional<size_t> find_beside(const ClusterFile& cluster, const std::vector<NodeId>& nodes, NodeId node) {
  for (size_t at = 0; at < nodes.size(); ++at)
    if (cluster.nodes[nodes[at]].machine == cluster.nodes[node].machine) return at;
  return std::nullopt;
}

// Who takes the place of `holders[at]`: the wanted node, unless it is a holder already.
std::optional<NodeId> find_heir(const ClusterFile& cluster, const pb::StatusReply& status,
                                std::vector<NodeId> holders, size_t at, std::optional<NodeId> wanted) {
  if (wanted && !find_beside(cluster, holders, *wanted)) return wanted;
  const NodeId old_node = holders[at];
  holders.erase(holders.begin() + static_cast<ptrdiff_t>(at));
  ClusterFile available = cluster;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (!is_up(status, node)) available.nodes[node].drained = true;
  return next_machine(available, holders, old_node);
}

void require_other_members(const ClusterFile& cluster, size_t leaving) {
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    if (member != leaving && !EtcdClient(access).member_serves_after_election(member))
      fail(Fault::kFailed, "the etcd member of {} is down: start or replace that one first",
           cluster.etcd[member].machine);
}

bool keepers_are_those_of(ClusterClient& client, const ClusterFile& cluster) {
  const NodeSet wanted(cluster.keepers.begin(), cluster.keepers.end());
  NodeSet agreeing;
  for (const auto& [node, answer] : ask_keepers(client, wanted)) {
    const keeper::Config config = parse_config(answer.config());
    if (!answer.verified() || config.rules_size() != 1 || members_of(config) != wanted) continue;
    agreeing.insert(node);
    if (is_write_quorum(config, agreeing)) return true;
  }
  return false;
}

}  // namespace

void move_catalog_roles(ClusterFile& cluster, NodeId old_node, std::optional<NodeId> new_node) {
  const std::string& name = cluster.nodes[old_node].name;
  const std::optional<size_t> keeper = find_beside(cluster, cluster.keepers, old_node);
  const std::optional<size_t> member = find_beside(cluster, etcd_nodes(cluster), old_node);
  if (!keeper && !member && cluster.nodes[old_node].drained) return;  // the drain has moved them
  if (!keeper && !member)
    fail(Fault::kUsage,
         "{}'s machine has no keeper and no etcd member: `prefixsort cluster status` lists them", name);
  if (new_node && find_beside(cluster, {old_node}, *new_node))
    fail(Fault::kUsage, "{} and {} are on one machine: name a node of another", name,
         cluster.nodes[*new_node].name);
  ClusterClient client(cluster);
  const pb::StatusReply status = fetch_status(client, {});
  if (new_node && !is_up(status, *new_node))
    fail(Fault::kFailed, "{} is down: start it first", cluster.nodes[*new_node].name);

  const NodeId holder = keeper ? cluster.keepers[*keeper] : etcd_nodes(cluster)[member.value_or(0)];
  // The leader takes a moment to notice.
  const bool is_gone = !is_up(status, holder) || (keeper && ask_keepers(client, {holder}).empty());
  const ClusterFile before = cluster;
  if (member) {
    require_other_members(cluster, *member);
    if (const auto heir = find_heir(cluster, status, etcd_nodes(cluster), *member, new_node))
      cluster.etcd[*member] = lay_out_member(cluster, *heir);
  }
  if (keeper) {
    if (const auto heir = find_heir(cluster, status, cluster.keepers, *keeper, new_node)) {
      cluster.keepers[*keeper] = *heir;
    } else if ((is_gone || cluster.nodes[holder].drained) && cluster.keepers.size() > kLeastMachines) {
      cluster.keepers.erase(cluster.keepers.begin() + static_cast<ptrdiff_t>(*keeper));
    }
  }
  if (cluster == before)
    fail(Fault::kFailed, "no running machine is free to take over from {}: add one{}", name,
         cluster.keepers.size() > kLeastMachines ? ", or drain it first to do with a keeper less" : "");
  // Or it would be made a keeper again when the cluster next grows.
  if (is_gone) set_drained(cluster, holder, true);
}

bool move_lost_members(ClusterFile& cluster, const NodeSet& lost) {
  const ClusterFile before = cluster;
  EtcdAccess access(before, nullptr);
  for (size_t member = 0; member < before.etcd.size(); ++member)
    if (EtcdClient(access).member_serves_after_election(member)) return false;
  ClusterClient client(before);
  pb::StatusReply status;
  for (const bool answers : probe_nodes(client, all_nodes(before))) status.add_nodes()->set_up(answers);
  for (const NodeId node : lost) {
    const std::optional<size_t> member = cluster.find_member(cluster.nodes[node].machine);
    if (!member || is_up(status, node)) continue;
    if (const auto heir = find_heir(cluster, status, etcd_nodes(cluster), *member, std::nullopt)) {
      cluster.etcd[*member] = lay_out_member(cluster, *heir);
      cluster.nodes[node].drained = true;
    }
  }
  return cluster != before;
}

void start_moved_members(const ClusterFile& before, const ClusterFile& cluster) {
  for (size_t member = 0; cluster.local && member < cluster.etcd.size(); ++member)
    if (cluster.etcd[member] != before.etcd[member]) start_local_member(cluster, member);
}

void await_catalog_roles(const ClusterFile& before, const ClusterFile& cluster) {
  const int64_t deadline_ms = steady_ms() + kCatchUpMs;
  const auto await = [&](const std::string& what, const std::function<bool()>& is_done) {
    while (!is_done()) {
      if (steady_ms() > deadline_ms)
        fail(
            Fault::kFailed,
            "{} has not caught up yet, and goes on trying: read its log, and see `prefixsort cluster status`",
            what);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  };
  start_moved_members(before, cluster);
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member) {
    if (cluster.etcd[member] == before.etcd[member]) continue;
    await("the etcd member of " + cluster.etcd[member].machine,
          [&] { return EtcdClient(access).member_serves(member); });
  }
  ClusterClient client(cluster);
  await("the new keeper", [&] { return keepers_are_those_of(client, cluster); });
  fetch_status(client, {});
}

}  // namespace prefixsort
