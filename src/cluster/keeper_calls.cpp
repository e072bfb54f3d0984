#include "cluster/keeper_calls.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "client/status.h"
#include "cluster/call_nodes.h"

namespace prefixsort {

KeeperAnswers ask_keepers(ClusterClient& client, const NodeSet& nodes, const keeper::Request& request) {
  pb::Request message;
  message.set_catalog(request.SerializeAsString());
  KeeperAnswers answers;
  for (const auto& [node, reply] : call_nodes(client, nodes, message, kNodeProbeMs))
    if (!reply.error) answers[node] = parse<keeper::Answer>(reply.body);
  return answers;
}

bool has_caught_up(NodeId keeper, const keeper::Answer& answer) {
  const auto counts = [&](const keeper::Rule& rule) {
    return rule.required().empty() || std::ranges::count(rule.required(), keeper) > 0;
  };
  keeper::Config config;
  return answer.verified() && config.ParseFromString(answer.config()) &&
         std::ranges::all_of(config.rules(), counts);
}

bool keepers_hold_catalog(const ClusterFile& cluster) {
  ClusterClient client(cluster);
  // After a restore, the records may name other keepers than the file.
  NodeSet asked(cluster.keepers.begin(), cluster.keepers.end());
  KeeperAnswers answers = ask_keepers(client, asked);
  NodeSet others;
  for (const auto& [node, answer] : answers) others.merge(members_of(parse_config(answer.config())));
  std::erase_if(others, [&](NodeId node) { return asked.contains(node); });
  answers.merge(ask_keepers(client, others));
  return std::ranges::any_of(answers, [&](const auto& entry) {
    return entry.second.stamp().epoch() > 0 && is_read_quorum(parse_config(entry.second.config()), answers);
  });
}

namespace {

// Tells the keepers. Returns whether those that answer are enough to confirm a write.
bool give_up(ClusterClient& client, const NodeSet& lost) {
  const ClusterFile cluster = client.cluster();
  NodeSet left(cluster.keepers.begin(), cluster.keepers.end());
  std::erase_if(left, [&](NodeId node) { return lost.contains(node); });
  KeeperAnswers answers;
  for (const NodeId node : lost) {
    keeper::Request request;
    request.set_give_up(node);
    request.set_accepts_loss(true);
    answers = ask_keepers(client, left, request);
    if (answers.empty())
      fail(Fault::kUnreachable, "no keeper answers: start the nodes that are left, and run this again");
  }
  std::erase_if(left, [&](NodeId node) { return !answers.contains(node); });
  return std::ranges::any_of(answers, [&](const auto& answer) {
    keeper::Config config;
    return config.ParseFromString(answer.second.config()) && is_write_quorum(config, left);
  });
}

}  // namespace

void require_absent(const ClusterFile& cluster, const NodeSet& lost) {
  ClusterClient client(cluster);
  if (const KeeperAnswers alive = ask_keepers(client, lost); !alive.empty())
    fail(Fault::kFailed, "{} is running, so it is not lost: leave it out of --without",
         client.node_name(alive.begin()->first));
}

std::vector<std::string> find_forgetful_keepers(const ClusterFile& cluster) {
  ClusterClient client(cluster);
  const KeeperAnswers answers = ask_keepers(client, {cluster.keepers.begin(), cluster.keepers.end()});
  // One that was only just added has had nothing to forget.
  NodeSet on_record;
  for (const auto& [node, answer] : answers) on_record.merge(members_of(parse_config(answer.config())));
  std::vector<std::string> names;
  for (const auto& [node, answer] : answers)
    if (answer.standing() != keeper::SOUND && (on_record.empty() || on_record.contains(node)))
      names.push_back(client.node_name(node));
  return names;
}

void recover_without(ClusterClient& client, const NodeSet& lost) {
  // A leader that can no longer confirm writes lasts some seconds, and its writes make the keepers forget
  // this.
  const int64_t deadline_ms = steady_ms() + kClientPatienceMs;
  while (!give_up(client, lost) && steady_ms() < deadline_ms)
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  fetch_status(client, {});
}

}  // namespace prefixsort
