#include "cluster/survey.h"

#include <future>

#include "catalog/etcd/etcd_client.h"
#include "catalog/founding.h"
#include "client/status.h"
#include "cluster/beacon.h"
#include "cluster/call_nodes.h"
#include "cluster/keeper_calls.h"
#include "cluster/local_files.h"
#include "cluster/process.h"

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kLeaderMs = 2000;

// The pid of a local cluster's process, if it runs.
std::optional<pid_t> running_pid(const Path& pid_file) {
  const std::optional<Process> process = Process::load(pid_file);
  return process && process->is_running() ? std::optional(process->pid()) : std::nullopt;
}

// Whether the keepers that have the last write are of another founding.
bool is_foreign(const keeper::Answer& own, const KeeperAnswers& keepers) {
  return std::ranges::any_of(keepers, [&](const auto& entry) {
    return entry.second.verified() && !may_join(own.founding(), entry.second.founding());
  });
}

// Where the node has writes that the cluster went on without, if it has any.
Json find_later_records(const NodeConfig& node, const keeper::Answer& own, const KeeperAnswers& keepers) {
  if (!own.kept_folder().empty()) return own.kept_folder();
  if (!own.has_stamp() || is_foreign(own, keepers)) return {};
  for (const auto& [keeper, answer] : keepers)
    if (answer.verified() && !own.verified() &&
        is_given_up(parse_config(answer.config()), to_stamp(own.stamp()), own.config()))
      return node.dir.string();
  return {};
}

Json describe_node(const ClusterFile& cluster, NodeId node, const pb::NodeStatus& seen,
                   KeeperAnswers& keepers) {
  const NodeConfig& config = cluster.nodes[node];
  std::optional<pid_t> pid = seen.up() && seen.pid() != 0 ? std::optional<pid_t>(seen.pid()) : std::nullopt;
  if (cluster.local) pid = running_pid(node_pid_file(cluster, node));
  return {{"name", config.name},
          {"machine", config.machine},
          {"rack", config.rack.empty() ? Json() : Json(config.rack)},
          {"address", config.address},
          {"http_address", config.http_address},
          {"state", seen.up() && (pid || !cluster.local) ? "up" : "down"},
          {"pid", pid ? Json(*pid) : Json()},
          {"dir", config.dir.string()},
          {"drained", config.drained},
          {"retired", config.retired},
          {"keeper", std::ranges::count(cluster.keepers, node) > 0},
          {"caught_up", has_caught_up(node, keepers[node])},
          {"later_records", find_later_records(config, keepers[node], keepers)},
          {"foreign_folder", is_foreign(keepers[node], keepers)},
          {"disk_failed", seen.up() && seen.last().disk_failed()},
          {"disk_hangs", seen.last().hangs().disk()},
          {"mount_hangs",
           seen.last().hangs().input() || seen.last().hangs().listing() || seen.last().hangs().output()},
          {"files", seen.files()},
          {"stored_bytes", seen.stored_bytes()}};
}

// A member that has moved serves at once, but the others cannot call it until it has told them where it is.
bool is_unannounced(EtcdAccess& access, size_t member, const EtcdConfig& config) try {
  if (config.since_revision == 0) return false;
  const EtcdClient::Json list =
      EtcdClient(access).call_member(member, "cluster/member/list", EtcdClient::Json::object(), kLeaderMs);
  return std::ranges::none_of(list.at("members"), [&](const EtcdClient::Json& entry) {
    return entry.at("peerURLs").at(0) == "https://" + config.peer_address;
  });
} catch (const Error&) {
  return false;
}

Json describe_member(const ClusterFile& cluster, EtcdAccess& access, size_t member) {
  const EtcdConfig& config = cluster.etcd[member];
  const std::optional<pid_t> pid = cluster.local ? running_pid(etcd_pid_file(cluster, member)) : std::nullopt;
  const bool serves = (pid || !cluster.local) && EtcdClient(access).member_serves_after_election(member);
  return {{"machine", config.machine},
          {"address", config.address},
          {"state", serves && !is_unannounced(access, member, config) ? "up" : "down"},
          {"pid", pid ? Json(*pid) : Json()},
          {"dir", config.dir.string()}};
}

bool may_have_nodes_running(const ClusterFile& cluster) {
  for (size_t node = 0; cluster.local && node < cluster.nodes.size(); ++node)
    if (running_pid(node_pid_file(cluster, node))) return true;
  return !cluster.local;
}

}  // namespace

Json survey_cluster(const ClusterFile& cluster) {
  EtcdAccess access(cluster, nullptr);
  std::vector<std::future<Json>> members;
  members.reserve(cluster.etcd.size());
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    members.push_back(
        std::async(std::launch::async, [&, member] { return describe_member(cluster, access, member); }));

  auto beacons = std::async(std::launch::async, [&] { return count_beacons(cluster).members; });

  ClusterClient client(cluster);
  auto asked_keepers = std::async(std::launch::async, [&] {
    return ask_keepers(client, {cluster.keepers.begin(), cluster.keepers.end()});
  });
  const auto status = may_have_nodes_running(cluster) ? try_status(client, kLeaderMs) : std::nullopt;
  // With no leader to vouch for them, the nodes are asked one by one.
  const std::vector<bool> answers =
      status ? std::vector<bool>(cluster.nodes.size()) : probe_nodes(client, all_nodes(cluster));
  KeeperAnswers keepers = asked_keepers.get();
  NodeSet former_keepers;
  for (const NodeId node : all_nodes(cluster))
    if (cluster.nodes[node].drained && status && is_up(*status, node)) former_keepers.insert(node);
  keepers.merge(ask_keepers(client, former_keepers));
  Json survey = {{"leader", status ? Json(client.node_name(status->leader())) : Json()},
                 {"epoch", status ? Json(status->epoch()) : Json()},
                 {"memory_bytes", cluster.memory_bytes},
                 {"least_memory_bytes", status ? Json(status->least_memory_bytes()) : Json()}};
  for (int node = 0; node < static_cast<int>(cluster.nodes.size()); ++node) {
    pb::NodeStatus seen;
    seen.set_up(answers[node]);
    if (status && node < status->nodes_size()) seen = status->nodes(node);
    survey["nodes"].push_back(describe_node(cluster, node, seen, keepers));
  }
  const std::set<size_t> waiting = beacons.get();
  for (size_t member = 0; member < members.size(); ++member) {
    Json& row = survey["etcd"].emplace_back(members[member].get());
    row["waiting"] = row["state"] == "down" && waiting.contains(member);
  }
  return survey;
}

}  // namespace prefixsort
