#include "cluster/replace.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "catalog/config/topology.h"
#include "catalog/etcd/etcd_client.h"
#include "client/status.h"
#include "cluster/beacon.h"
#include "cluster/call_nodes.h"
#include "cluster/config_quorum.h"
#include "cluster/drain.h"
#include "cluster/edit.h"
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

// Those that answer are up. It needs no leader.
pb::StatusReply probe_status(const ClusterFile& cluster) {
  ClusterClient client(cluster);
  pb::StatusReply status;
  for (const bool answers : probe_nodes(client, all_nodes(cluster))) status.add_nodes()->set_up(answers);
  return status;
}

// The file as if all that are down were drained, so that none is chosen.
ClusterFile only_running(ClusterFile cluster, const pb::StatusReply& status) {
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (!is_up(status, node)) cluster.nodes[node].drained = true;
  return cluster;
}

// The node, which is down, and the others of its machine that do not answer. Unless all are drained, one of
// them is made a keeper again.
std::vector<NodeId> down_with(const ClusterFile& cluster, NodeId node) {
  std::vector<NodeId> nodes;
  for (const NodeId other : all_nodes(cluster))
    if (other != node && cluster.nodes[other].machine == cluster.nodes[node].machine) nodes.push_back(other);
  ClusterClient client(cluster);
  const std::vector<bool> answers = probe_nodes(client, nodes);
  std::erase_if(nodes, [&](NodeId other) { return answers[other]; });
  nodes.push_back(node);
  return nodes;
}

// Who takes the place of `holders[at]`: the wanted node, unless it is a holder already.
std::optional<NodeId> find_heir(const ClusterFile& cluster, const pb::StatusReply& status,
                                std::vector<NodeId> holders, size_t at, std::optional<NodeId> wanted) {
  const NodeId old_node = holders[at];
  if (wanted && (!find_beside(cluster, holders, *wanted) || may_succeed(cluster, status, old_node, *wanted)))
    return wanted;
  holders.erase(holders.begin() + static_cast<ptrdiff_t>(at));
  if (const auto heir = next_machine(only_running(cluster, status), holders, old_node)) return heir;
  for (const NodeId node : all_nodes(cluster))
    if (may_succeed(cluster, status, old_node, node)) return node;
  return std::nullopt;
}

std::optional<size_t> find_down_member(const ClusterFile& cluster, size_t leaving) {
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    if (member != leaving && !EtcdClient(access).member_serves_after_election(member)) return member;
  return std::nullopt;
}

// Whether an earlier run has moved the member here, and been cut short before it served. One that `recover`
// has taken off the list is not on its way, unless its node runs again.
bool is_on_its_way(const ClusterFile& cluster, EtcdAccess& access, const EtcdConfig& member) try {
  using Json = nlohmann::json;
  if (member.since_revision == 0) return false;
  const Json list = EtcdClient(access).call("cluster/member/list", Json::object(), for_ms(kSignOfLifeMs));
  bool has_predecessor = false;
  for (const Json& entry : list.at("members")) {
    const auto listed =
        std::ranges::find(cluster.etcd, entry.at("peerURLs").at(0).get<std::string>(),
                          [](const EtcdConfig& one) { return "https://" + one.peer_address; });
    has_predecessor |= listed == cluster.etcd.end();
    if (listed != cluster.etcd.end() && *listed == member)
      return entry.value("clientURLs", Json::array()).empty();
  }
  ClusterClient client(cluster);
  const NodeId node = cluster.node_of(member);
  return has_predecessor || probe_nodes(client, std::vector{node})[node];
} catch (const Error& error) {
  if (error.fault() != Fault::kUnreachable) throw;
  return true;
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

void await(const std::string& what, int64_t deadline_ms, const std::function<bool()>& is_done) {
  while (!is_done()) {
    if (steady_ms() > deadline_ms)
      fail(Fault::kFailed,
           "{} has not caught up yet, and goes on trying: read its log, and see `prefixsort cluster status`",
           what);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

void await_members(const ClusterFile& before, const ClusterFile& cluster, int64_t deadline_ms) {
  EtcdAccess access(cluster, nullptr);
  const auto await_member = [&](size_t member) {
    const EtcdConfig& config = cluster.etcd[member];
    if (cluster.local) start_local_member(cluster, member);
    int64_t seen_ms = steady_ms();
    await("the etcd member of " + config.machine, deadline_ms, [&] {
      if (EtcdClient(access).member_serves(member)) return true;
      if (is_starting(cluster, member)) seen_ms = steady_ms();
      if (steady_ms() - seen_ms < kSignOfLifeMs) return false;
      fail(Fault::kFailed,
           "{0} does not start its new etcd member: see that etcd is installed there, read its log, and run "
           "this again; or move the member on with `prefixsort cluster replace {0} NODE`",
           cluster.nodes[cluster.node_of(config)].name);
    });
  };
  // These come first, since they take their predecessors off the list.
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    if (cluster.etcd[member] != before.etcd[member]) await_member(member);
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    if (is_on_its_way(cluster, access, cluster.etcd[member])) await_member(member);
}

[[noreturn]] void fail_for_unfilled(const ClusterFile& cluster, NodeId node) {
  fail(Fault::kFailed, "{} is to become a keeper, but is down: start or replace that one first",
       cluster.nodes[node].name);
}

// A keeper that is down is never filled, and until it is no other can be changed.
void refuse_down_stand_in(ClusterFile cluster, const pb::StatusReply& status) {
  const NodeId last = cluster.keepers.back();
  even_out_keepers(cluster);
  if (const NodeId added = cluster.keepers.back(); added != last && !is_up(status, added))
    fail(Fault::kFailed, "{} would become a keeper, but is down: start it or drain it first",
         cluster.nodes[added].name);
}

// The same holds for one that has been chosen earlier.
void refuse_unfilled_keeper(ClusterClient& client, const ClusterFile& cluster,
                            const pb::StatusReply& status) {
  for (const NodeId node : cluster.keepers)
    if (!is_up(status, node) &&
        keepers_agree(client, cluster, [&](const NodeSet& members) { return !members.contains(node); }))
      fail_for_unfilled(cluster, node);
}

// By the file on disk, since a client would take one that is still being changed for a later revision.
pb::StatusReply probe_during_change(const ClusterFile& cluster) {
  pb::StatusReply status = probe_status(ClusterFile::load(cluster.path));
  while (std::cmp_less(status.nodes_size(), cluster.nodes.size())) status.add_nodes();
  return status;
}

void top_up_among(ClusterFile& cluster, const pb::StatusReply& status) {
  ClusterFile running = only_running(cluster, status);
  top_up_keepers(running);
  cluster.keepers = running.keepers;
}

// Several hosts may be added before any is started. Those are the last in the file, and nobody has heard
// from them. The result has them as up.
pb::StatusReply with_hosts_yet_to_start(const ClusterFile& cluster, pb::StatusReply status, NodeId coming) {
  constexpr int64_t kLeaderMs = 2000;
  ClusterClient client(ClusterFile::load(cluster.path));
  const pb::StatusReply by_leader = try_status(client, kLeaderMs).value_or(pb::StatusReply());
  const auto first = static_cast<int>(cluster.local ? 0 : find_first_unheard(client.cluster()));
  for (int node = static_cast<int>(coming) - 1; node >= first && !status.nodes(node).up(); --node) {
    if (node < by_leader.nodes_size() && by_leader.nodes(node).pid() != 0) break;
    status.mutable_nodes(node)->set_up(true);
  }
  return status;
}

}  // namespace

void spread_keepers(ClusterFile& cluster) {
  const pb::StatusReply status = probe_during_change(cluster);
  // A cluster that is stopped is started whole.
  if (std::ranges::none_of(status.nodes(), &pb::NodeStatus::up)) return top_up_keepers(cluster);
  top_up_among(cluster, status);
  refuse_down_stand_in(cluster, status);
}

void top_up_keepers_with(ClusterFile& cluster, NodeId coming) {
  ClusterFile among_all = cluster;
  top_up_keepers(among_all);
  const auto needs_no_probe = [&](NodeId node) {
    return node == coming || std::ranges::count(cluster.keepers, node) > 0;
  };
  if (!std::ranges::all_of(among_all.keepers, needs_no_probe)) {
    pb::StatusReply status = probe_during_change(cluster);
    status.mutable_nodes(static_cast<int>(coming))->set_up(true);
    ClusterFile among_running = cluster;
    top_up_among(among_running, status);
    among_all = cluster;
    top_up_among(among_all, with_hosts_yet_to_start(cluster, status, coming));
    if (!fatal_rack(cluster, among_running.keepers) || fatal_rack(cluster, among_all.keepers))
      among_all = among_running;
  }
  cluster.keepers = among_all.keepers;
}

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
    if (const std::optional<size_t> down = find_down_member(cluster, *member))
      fail(Fault::kFailed, "the etcd member of {} is down: start or replace that one first",
           cluster.etcd[*down].machine);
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
         keeper && cluster.keepers.size() > kLeastMachines ? ", or drain it first to do with a keeper less"
                                                           : "");
  if (is_gone)
    for (const NodeId node : down_with(cluster, holder)) set_drained(cluster, node, true);
  refuse_down_stand_in(cluster, status);
  // The catalogue's rule need not change for one that it has never named.
  const auto lacks_holder = [&](const NodeSet& members) { return !members.contains(holder); };
  if (keeper && !keepers_agree(client, before, lacks_holder)) refuse_unfilled_keeper(client, cluster, status);
}

bool move_lost_members(ClusterFile& cluster, const NodeSet& lost) {
  const ClusterFile before = cluster;
  EtcdAccess access(before, nullptr);
  for (size_t member = 0; member < before.etcd.size(); ++member)
    if (EtcdClient(access).member_serves_after_election(member)) return false;
  const pb::StatusReply status = probe_status(before);
  for (const NodeId node : lost) {
    const std::optional<size_t> member = cluster.find_member(cluster.nodes[node].machine);
    if (!member || is_up(status, cluster.node_of(cluster.etcd[*member]))) continue;
    if (const auto heir = find_heir(cluster, status, etcd_nodes(cluster), *member, std::nullopt)) {
      cluster.etcd[*member] = lay_out_member(cluster, *heir);
      for (const NodeId down : down_with(before, node)) cluster.nodes[down].drained = true;
    }
  }
  return cluster != before;
}

void start_moved_members(const ClusterFile& before, const ClusterFile& cluster) {
  for (size_t member = 0; cluster.local && member < cluster.etcd.size(); ++member)
    if (cluster.etcd[member] != before.etcd[member]) start_local_member(cluster, member);
}

void spread_members(const Path& path, std::optional<NodeId> heir) try {
  while (true) {
    const ClusterFile before = ClusterFile::load(path);
    if (!find_member_to_spread(before)) return;
    pb::StatusReply status = probe_status(before);
    for (const NodeId node : all_nodes(before))
      if (heir && node != *heir) status.mutable_nodes(static_cast<int>(node))->set_up(false);
    const auto move = find_member_to_spread(only_running(before, status));
    if (!move) return;
    if (find_down_member(before, move->member)) {
      if (!heir) return;
      // Another node that has just started may be taking a member too.
      const ClusterFile now = ClusterFile::load(path);
      await_members(now, now, steady_ms() + kCatchUpMs);
      if (now.etcd != before.etcd) continue;
      if (find_down_member(before, move->member)) return;
    }
    const Edited edited = edit_cluster(path, [&](ClusterFile& file, Secrets&) {
      if (file.etcd == before.etcd) file.etcd[move->member] = lay_out_member(file, move->heir);
    });
    try {
      await_members(before, edited.cluster, steady_ms() + kCatchUpMs);
    } catch (const Error&) {
      // No operator is there to mend it, and etcd would stay a member short.
      if (heir && edited.cluster.node_of(edited.cluster.etcd[move->member]) == *heir)
        edit_cluster(path, [&](ClusterFile& file, Secrets&) {
          if (file.etcd != edited.cluster.etcd) return;
          file.etcd = before.etcd;
          // The heir may have told etcd of the move, which would then take this list for an older one.
          file.etcd[move->member].since_revision = file.revision + 1;
        });
      throw;
    }
  }
} catch (const Error& error) {
  if (error.fault() != Fault::kUnreachable) throw;
}

void await_catalog_roles(const ClusterFile& before, const ClusterFile& cluster, NodeId old_node) {
  const int64_t deadline_ms = steady_ms() + kCatchUpMs;
  await_members(before, cluster, deadline_ms);
  ClusterClient client(cluster);
  const NodeSet wanted(cluster.keepers.begin(), cluster.keepers.end());
  const NodeSet former(before.keepers.begin(), before.keepers.end());
  const auto is_dropped = [&](NodeId node) { return former.contains(node) && !wanted.contains(node); };
  const auto fit = [&](const NodeSet& members) {
    if (!std::ranges::includes(former, wanted) || std::ranges::any_of(members, is_dropped))
      return members == wanted;
    return wanted.contains(old_node) || !members.contains(old_node);
  };
  const std::optional<keeper::Config> in_force = newest_config(ask_keepers(client, wanted));
  if (former == wanted && in_force && !fit(members_of(*in_force))) {
    for (const NodeId node : wanted)
      if (!members_of(*in_force).contains(node) && !is_running(cluster, node))
        fail_for_unfilled(cluster, node);
  }
  await("the new keeper", deadline_ms, [&] { return keepers_agree(client, cluster, fit); });
  // Two of three can elect a leader only if the last one has verified both under the new rule. A sound keeper
  // needs only a moment for that.
  constexpr int64_t kVerifyMs = 3000;
  const int64_t verified_ms = steady_ms() + kVerifyMs;
  const auto is_verified = [&](const auto& entry) {
    const keeper::Config config = parse_config(entry.second.config());
    return entry.second.verified() && config.rules_size() == 1 && fit(members_of(config));
  };
  await("the keepers", verified_ms + kCatchUpMs, [&] {
    return steady_ms() > verified_ms || std::ranges::all_of(ask_keepers(client, wanted), is_verified);
  });
  fetch_status(client, {});
}

}  // namespace prefixsort
