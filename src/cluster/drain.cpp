#include "cluster/drain.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "client/status.h"
#include "client/tables.h"
#include "client/versions.h"
#include "cluster/call_nodes.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr std::chrono::milliseconds kPollGap{250};

// Of every kept version and every dataset.
struct Damage {
  void add(const std::string& name, const pb::TableSummary& stored) {
    repairable += stored.ranges_at_risk() - stored.ranges_unreadable();
    if (stored.ranges_unreadable() > 0) unreadable.push_back(name);
  }

  uint64_t repairable = 0;  // ranges and chunks
  std::vector<std::string> unreadable;
};

Damage find_damage(ClusterClient& client) {
  Damage damage;
  const pb::TableList list = list_tables(client);
  for (const pb::TableSummary& dataset : list.datasets()) damage.add("dataset " + dataset.name(), dataset);
  for (const pb::TableSummary& table : list.tables()) {
    try {
      const pb::VersionList kept = list_versions(client, table.name());
      for (const pb::TableSummary& version : kept.versions())
        damage.add(fmt::format("table {} version {}", table.name(), version.version()), version);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;  // else it has just been removed
    }
  }
  return damage;
}

pb::NodeStatus fetch_node_status(ClusterClient& client, NodeId node) {
  const pb::StatusReply status = fetch_status(client);
  if (std::cmp_greater_equal(node, status.nodes_size()))
    fail(Fault::kFailed, "the leader does not know {}: run `prefixsort cluster sync`",
         client.node_name(node));
  return status.nodes(static_cast<int>(node));
}

}  // namespace

void set_drained(ClusterFile& cluster, NodeId node, bool drained) {
  cluster.nodes.at(node).drained = drained;
  cluster.nodes[node].retired &= drained;
  cluster.nodes[node].retired_while_down &= drained;
  std::set<std::string> machines;
  for (const NodeConfig& other : cluster.nodes)
    if (!other.drained) machines.insert(other.machine);
  if (drained && machines.size() < kLeastMachines)
    fail(Fault::kFailed, "draining {} would leave fewer than three machines: add one first",
         cluster.nodes[node].name);
}

bool is_running(const ClusterFile& cluster, NodeId node) {
  ClusterClient client(cluster);
  // The leader takes a while to notice a death, and this host may be cut off from the node.
  const int64_t deadline_ms = steady_ms() + 2 * silence_limit_ms(cluster.nodes.size());
  while (!probe_nodes(client, std::vector{node}, heartbeat_ms(1))[node]) {
    if (!fetch_node_status(client, node).up()) return false;
    if (steady_ms() > deadline_ms) break;
    std::this_thread::sleep_for(kPollGap);
  }
  return true;
}

bool await_drained(const ClusterFile& cluster, NodeId node,
                   const std::function<void(const std::string&)>& progress) {
  ClusterClient client(cluster);
  const std::string& name = cluster.nodes[node].name;
  std::string last_news;
  const auto tell = [&](const std::string& news) {
    if (std::exchange(last_news, news) != news) progress(news);
  };
  for (;; std::this_thread::sleep_for(kPollGap)) {
    if (const pb::NodeStatus status = fetch_node_status(client, node); status.up()) {
      if (status.files() == 0) {
        if (is_running(cluster, node)) return true;
        continue;
      }
      tell(fmt::format("{} still holds {} files", name, status.files()));
      continue;
    }
    const Damage damage = find_damage(client);
    if (fetch_node_status(client, node).up()) continue;  // its copies may have been counted
    if (damage.repairable > 0) {
      tell(fmt::format("{} is down, and {} ranges or chunks still need another copy", name,
                       damage.repairable));
      continue;
    }
    if (damage.unreadable.empty()) return false;
    fail(Fault::kFailed,
         "{} is down, and parts of {} cannot be read: start the nodes that are down, or remove those with "
         "`prefixsort rm`, and drain again",
         name, fmt::join(damage.unreadable, ", "));
  }
}

}  // namespace prefixsort
