#include "cluster/keeper_calls.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "client/status.h"
#include "cluster/call_nodes.h"
#include "cluster/config_quorum.h"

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
         members_of(config).contains(keeper) && std::ranges::all_of(config.rules(), counts);
}

namespace {

// After a restore, the records may name other keepers than the file.
KeeperAnswers ask_every_keeper(const ClusterFile& cluster) {
  ClusterClient client(cluster);
  const NodeSet asked(cluster.keepers.begin(), cluster.keepers.end());
  KeeperAnswers answers = ask_keepers(client, asked);
  NodeSet others;
  for (const auto& [node, answer] : answers) others.merge(members_of(parse_config(answer.config())));
  std::erase_if(others, [&](NodeId node) { return asked.contains(node); });
  answers.merge(ask_keepers(client, others));
  return answers;
}

[[noreturn]] void fail_for_silence() {
  fail(Fault::kUnreachable, "no keeper answers: start the nodes that are left, and run this again");
}

// Tells the keepers. Returns whether those that answer are enough to confirm a write.
bool give_up(ClusterClient& client, const NodeSet& lost, bool accepts_loss) {
  const ClusterFile cluster = client.cluster();
  NodeSet left(cluster.keepers.begin(), cluster.keepers.end());
  std::erase_if(left, [&](NodeId node) { return lost.contains(node); });
  KeeperAnswers answers;
  for (const NodeId node : lost) {
    keeper::Request request;
    request.set_give_up(node);
    request.set_accepts_loss(accepts_loss);
    answers = ask_keepers(client, left, request);
    if (answers.empty()) fail_for_silence();
  }
  std::erase_if(left, [&](NodeId node) { return !answers.contains(node); });
  const std::optional<keeper::Config> config = newest_config(answers);
  if (!config || is_write_quorum(*config, left)) return true;
  for (const auto& [node, answer] : ask_keepers(client, lost)) left.insert(node);  // it may have returned
  return is_write_quorum(*config, left);
}

}  // namespace

bool keepers_hold_catalog(const ClusterFile& cluster) {
  const KeeperAnswers answers = ask_every_keeper(cluster);
  return std::ranges::any_of(answers, [&](const auto& entry) {
    return entry.second.stamp().epoch() > 0 && is_read_quorum(parse_config(entry.second.config()), answers);
  });
}

void require_absent(const ClusterFile& cluster, const NodeSet& lost) {
  ClusterClient client(cluster);
  if (const KeeperAnswers alive = ask_keepers(client, lost); !alive.empty())
    fail(Fault::kFailed, "{} is running, so it is not lost: leave it out of --without",
         client.node_name(alive.begin()->first));
}

void require_no_doubt(const ClusterFile& cluster, const NodeSet& lost) {
  KeeperAnswers answers = ask_every_keeper(cluster);
  if (answers.empty()) fail_for_silence();
  const keeper::Config config = newest_config(answers).value_or(majority_config(cluster.keepers));
  for (auto& [node, answer] : answers) answer.mutable_lost()->Add(lost.begin(), lost.end());
  const auto names_of = [&](const NodeSet& nodes) {
    std::vector<std::string> names;
    for (const NodeId node : nodes) names.push_back(cluster.nodes.at(node).name);
    return fmt::format("{}", fmt::join(names, ","));
  };
  if (const Doubt doubt = find_doubt(config, answers); !doubt.forgetful.empty())
    fail(Fault::kFailed, "nothing was changed. {}",
         describe_refusal(names_of(doubt.forgetful), names_of(lost)));
  for (auto& [node, answer] : answers) answer.clear_lost();
  if (!shows_last_write(config, answers))
    fail(Fault::kFailed,
         "nothing was changed. The keepers that answer cannot prove that they have every confirmed write: "
         "they "
         "may have missed some, or gone back to a snapshot. Start {0} if you can. To go on with what they "
         "have, run "
         "`prefixsort cluster recover --without {0} --accept-loss`",
         names_of(lost));
}

void recover_without(ClusterClient& client, const NodeSet& lost, bool accepts_loss, int64_t patience_ms) {
  // A leader that can no longer confirm writes lasts some seconds, and its writes make the keepers forget
  // this.
  const int64_t deadline_ms = steady_ms() + patience_ms;
  while (!give_up(client, lost, accepts_loss) && steady_ms() < deadline_ms)
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  fetch_status(client, {.patience_ms = std::max(kClientPatienceMs, deadline_ms - steady_ms())});
}

}  // namespace prefixsort
