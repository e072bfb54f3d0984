#include "cluster/replace.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "catalog/etcd_client.h"
#include "catalog/topology.h"
#include "client/status.h"
#include "cluster/beacon.h"
#include "cluster/call_nodes.h"
#include "cluster/drain.h"
#include "cluster/keeper_calls.h"
#include "cluster/layout.h"
#include "cluster/local_cluster.h"

namespace prefixsort {
namespace {

constexpr int64_t kCatchUpMs = 120'000;
constexpr int64_t kSignOfLifeMs = 15'000;

// The position among `nodes` of the one on this node's machine.
std::optional<size_t> find_beside(const ClusterFile& cluster, const std::vector<NodeId>& nodes, NodeId node) {
  for (size_t at = 0; at < nodes.size(); ++at)
    if (cluster.nodes[nodes[at]].machine == cluster.nodes[node].machine) return at;
  return std::nullopt;
}

// The same, but not a node that has taken over from this one at its address.
std::optional<size_t> find_role(const ClusterFile& cluster, const std::vector<NodeId>& holders, NodeId node) {
  const std::optional<size_t> at = find_beside(cluster, holders, node);
  return at && holders[*at] > node && cluster.nodes[node].drained ? std::nullopt : at;
}

// A later node of its own machine may follow one that is out of service, as when a host has been rebuilt.
bool may_succeed(const ClusterFile& cluster, const pb::StatusReply& status, NodeId old_node, NodeId node) {
  return !cluster.local && node > old_node &&
         cluster.nodes[node].machine == cluster.nodes[old_node].machine &&
         (cluster.nodes[old_node].drained || !is_up(status, old_node)) && !cluster.nodes[node].drained &&
         is_up(status, node);
}

// Who takes the place of `holders[at]`: the wanted node, unless it is a holder already.
std::optional<NodeId> find_heir(const ClusterFile& cluster, const pb::StatusReply& status,
                                std::vector<NodeId> holders, size_t at, std::optional<NodeId> wanted) {
  const NodeId old_node = holders[at];
  if (wanted && (!find_beside(cluster, holders, *wanted) || may_succeed(cluster, status, old_node, *wanted)))
    return wanted;
  holders.erase(holders.begin() + static_cast<ptrdiff_t>(at));
  ClusterFile available = cluster;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (!is_up(status, node)) available.nodes[node].drained = true;
  if (const std::optional<NodeId> heir = next_machine(available, holders, old_node)) return heir;
  for (const NodeId node : all_nodes(cluster))
    if (may_succeed(cluster, status, old_node, node)) return node;
  return std::nullopt;
}

void require_other_members(const ClusterFile& cluster, size_t leaving) {
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    if (member != leaving && !EtcdClient(access).member_serves_after_election(member))
      fail(Fault::kFailed, "the etcd member of {} is down: start or replace that one first",
           cluster.etcd[member].machine);
}

// Whether the member has ever served, as the others' list shows.
bool has_joined(EtcdAccess& access, const EtcdConfig& member) try {
  using Json = nlohmann::json;
  const Json list = EtcdClient(access).call("cluster/member/list", Json::object(), for_ms(kSignOfLifeMs));
  return std::ranges::any_of(list.at("members"), [&](const Json& entry) {
    return entry.value("clientURLs", Json::array()) == Json::array({"https://" + member.address});
  });
} catch (const Error& error) {
  if (error.fault() != Fault::kUnreachable) throw;
  return false;
}

// A new member shows its beacon until it serves.
bool is_starting(ClusterFile cluster, size_t member) {
  cluster.etcd = {cluster.etcd[member]};
  return count_beacons(cluster).total() > 0;
}

// Whether most keepers confirm writes by a rule whose members `fit`.
bool keepers_agree(ClusterClient& client, const ClusterFile& cluster,
                   const std::function<bool(const NodeSet&)>& fit) {
  const NodeSet wanted(cluster.keepers.begin(), cluster.keepers.end());
  NodeSet agreeing;
  for (const auto& [node, answer] : ask_keepers(client, wanted)) {
    const keeper::Config config = parse_config(answer.config());
    if (!answer.verified() || config.rules_size() != 1 || !fit(members_of(config))) continue;
    agreeing.insert(node);
    if (is_write_quorum(config, agreeing)) return true;
  }
  return false;
}

}  // namespace

void move_catalog_roles(ClusterFile& cluster, NodeId old_node, std::optional<NodeId> new_node) {
  const std::string& name = cluster.nodes[old_node].name;
  const std::optional<size_t> keeper = find_role(cluster, cluster.keepers, old_node);
  const std::optional<size_t> member = find_role(cluster, etcd_nodes(cluster), old_node);
  if (!keeper && !member && cluster.nodes[old_node].drained) return;  // the drain has moved them
  if (!keeper && !member)
    fail(Fault::kUsage,
         "{}'s machine has no keeper and no etcd member: `prefixsort cluster status` lists them", name);
  ClusterClient client(cluster);
  const pb::StatusReply status = fetch_status(client, {});
  if (new_node && !is_up(status, *new_node))
    fail(Fault::kFailed, "{} is down: start it first", cluster.nodes[*new_node].name);
  if (new_node && find_beside(cluster, {old_node}, *new_node) &&
      !may_succeed(cluster, status, old_node, *new_node))
    fail(Fault::kUsage, "{} and {} are on one machine: name a node of another", name,
         cluster.nodes[*new_node].name);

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
    if (!member || is_up(status, cluster.node_of(cluster.etcd[*member]))) continue;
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

void await_catalog_roles(const ClusterFile& before, const ClusterFile& cluster, NodeId old_node) {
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
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member) {
    const EtcdConfig& config = cluster.etcd[member];
    // An earlier run may have moved it, and been cut short.
    if (config == before.etcd[member] && (config.since_revision == 0 || has_joined(access, config))) continue;
    if (cluster.local) start_local_member(cluster, member);
    int64_t seen_ms = steady_ms();
    await("the etcd member of " + config.machine, [&] {
      if (EtcdClient(access).member_serves(member)) return true;
      if (is_starting(cluster, member)) seen_ms = steady_ms();
      if (steady_ms() - seen_ms < kSignOfLifeMs) return false;
      fail(Fault::kFailed,
           "{0} does not start its new etcd member: see that etcd is installed there, read its log, and run "
           "this "
           "again; or move the member on with `prefixsort cluster replace {0} NODE`",
           cluster.nodes[cluster.node_of(config)].name);
    });
  }
  ClusterClient client(cluster);
  const NodeSet wanted(cluster.keepers.begin(), cluster.keepers.end());
  await("the new keeper", [&] {
    return keepers_agree(client, cluster, [&](const NodeSet& members) {
      if (cluster.keepers != before.keepers) return members == wanted;
      return wanted.contains(old_node) || !members.contains(old_node);
    });
  });
  fetch_status(client, {});
}

}  // namespace prefixsort
