#include "cluster/keeper_calls.h"

#include "client/status.h"
#include "cluster/call_nodes.h"

namespace prefixsort {

KeeperAnswers ask_keepers(ClusterClient& client, const NodeSet& nodes, const keeper::Request& request) {
  constexpr int64_t kAnswerMs = 1500;
  pb::Request message;
  message.set_catalog(request.SerializeAsString());
  KeeperAnswers answers;
  for (const auto& [node, reply] : call_nodes(client, nodes, message, kAnswerMs))
    if (!reply.error) answers[node] = parse<keeper::Answer>(reply.body);
  return answers;
}

void recover_without(const ClusterFile& cluster, const NodeSet& lost) {
  ClusterClient client(cluster);
  if (const KeeperAnswers alive = ask_keepers(client, lost); !alive.empty())
    fail(Fault::kFailed, "{} is running, so it is not lost: leave it out of --without",
         client.node_name(alive.begin()->first));
  for (const NodeId node : lost) {
    keeper::Request request;
    request.set_give_up(node);
    if (ask_keepers(client, {cluster.keepers.begin(), cluster.keepers.end()}, request).empty())
      fail(Fault::kUnreachable, "no keeper answers: start the nodes that are left, and run this again");
  }
  fetch_status(client, {});
}

}  // namespace prefixsort
