#include "cluster/drain.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "base/clock.h"
#include "base/duration.h"
#include "base/error.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/status.h"
#include "client/tables.h"
#include "cluster/call_nodes.h"
#include "cluster/edit.h"
#include "protocol/disk_refusal.h"
#include "protocol/ids.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr std::chrono::milliseconds kPollGap{250};

// Of all that the leader keeps safe. Copies on a drained node do not count.
struct Damage {
  void add(const std::string& name, const pb::TableSummary& stored) {
    repairable += stored.ranges_at_risk() - stored.ranges_unreadable();
    if (stored.ranges_unreadable() > 0) unreadable.push_back(name);
    if (stored.ranges_at_risk() > stored.ranges_unreadable()) keep_longer(refusal, stored.refusal());
  }
  void add_version(const pb::TableSummary& version) {
    add(fmt::format("table {} version {}", version.name(), version.version()), version);
  }

  uint64_t repairable = 0;  // ranges and chunks
  std::vector<std::string> unreadable;
  pb::DiskRefusal refusal;  // that holds up a repair
};

Damage find_damage(ClusterClient& client) {
  Damage damage;
  const pb::TableList list = list_tables(client);
  for (const pb::TableSummary& dataset : list.datasets()) damage.add("dataset " + dataset.name(), dataset);
  for (const pb::TableSummary& table : list.tables()) {
    for (const pb::TableSummary& version : table.other_versions()) damage.add_version(version);
    damage.add_version(table);
  }
  for (const pb::TableSummary& input : list.job_inputs())
    damage.add("the input of job " + job_name(input.job()), input);
  return damage;
}

// Those that may yet bring back copies.
std::vector<std::string> names_of_absent(const ClusterFile& cluster, const pb::StatusReply& status) {
  std::vector<std::string> names;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    const bool is_present = is_up(status, node) && !status.nodes(static_cast<int>(node)).last().disk_failed();
    if (!is_present && !cluster.nodes[node].drained) names.push_back(cluster.nodes[node].name);
  }
  return names;
}

pb::NodeStatus fetch_node_status(ClusterClient& client, NodeId node) {
  const pb::StatusReply status = fetch_status(client);
  if (std::cmp_greater_equal(node, status.nodes_size()))
    fail(Fault::kFailed, "the leader does not know {}: run `prefixsort cluster sync`",
         client.node_name(node));
  return status.nodes(static_cast<int>(node));
}

ClusterFile fetch_file(const ClusterFile& cluster) {
  return ClusterFile::parse(cluster.path, fetch_bundle(cluster).cluster_file());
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
  // Beside a node that is up, what cannot be read is on others. They get as long to return as a job gives
  // them.
  const int64_t patience_ms = parse_patience_ms(JobRequest().patience);
  const int64_t grace_ms = 2 * silence_limit_ms(cluster.nodes.size());
  int64_t absent_ms = 0;
  int64_t progress_ms = steady_ms();
  uint64_t repairable = 0;
  for (int64_t readable_ms = steady_ms();; std::this_thread::sleep_for(kPollGap)) {
    const pb::NodeStatus status = fetch_node_status(client, node);
    // The leader takes a moment to hear of the drain, so the keepers have the last word.
    if (!status.drained() && !fetch_file(cluster).nodes.at(node).drained)
      fail(Fault::kFailed, "the drain of {} has been undone meanwhile", name);
    const Damage damage = find_damage(client);
    if (damage.unreadable.empty()) readable_ms = steady_ms();
    if (fetch_node_status(client, node).up() != status.up()) continue;
    const std::string who = status.up() ? name + " is being emptied" : name + " is down";
    if (std::exchange(repairable, damage.repairable) != damage.repairable) progress_ms = steady_ms();
    if (has_lasted(damage.refusal, steady_ms() - progress_ms, kRoomPatienceMs)) {
      fail(Fault::kDisk,
           "{}, but no disk takes the copies that {} ranges or chunks need ({}): free space or add nodes, "
           "and drain again",
           who, damage.repairable, damage.refusal.error());
    } else if (damage.repairable > 0) {
      tell(fmt::format("{}, and {} ranges or chunks still need another copy", who, damage.repairable));
    } else if (!damage.unreadable.empty()) {
      const std::vector<std::string> absent = names_of_absent(cluster, fetch_status(client));
      if (status.up() && !absent.empty() && steady_ms() - readable_ms < patience_ms) {
        absent_ms = steady_ms();
        tell(fmt::format("{}, and waits up to {} for {}, since parts of {} cannot be read", who,
                         format_duration(patience_ms), fmt::join(absent, ", "),
                         fmt::join(damage.unreadable, ", ")));
      }
      if (status.up() && steady_ms() - std::max(readable_ms, absent_ms) < grace_ms) continue;
      fail(Fault::kFailed,
           "{}, and parts of {} cannot be read: start the nodes that are down and mount all disks, or give "
           "those up with `prefixsort rm` or `prefixsort job cancel`, and drain again",
           who, fmt::join(damage.unreadable, ", "));
    } else if (!status.up()) {
      return false;
    } else if (status.files() > status.unknown_files()) {
      tell(fmt::format("{} still holds {} files", name, status.files() - status.unknown_files()));
    } else if (is_running(cluster, node)) {
      if (status.files() > 0)
        tell(fmt::format("{} keeps {} files of jobs that the catalogue does not know; no table uses them",
                         name, status.files()));
      return true;
    }
  }
}

}  // namespace prefixsort
