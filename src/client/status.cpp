#include "client/status.h"

#include "base/clock.h"
#include "protocol/ids.h"

namespace prefixsort {

pb::StatusReply fetch_status(ClusterClient& client, const AskOptions& options) {
  pb::Request request;
  request.mutable_get_status();
  return client.ask<pb::StatusReply>(request, options);
}

std::optional<pb::StatusReply> try_status(ClusterClient& client, int64_t patience_ms) try {
  return fetch_status(client, {.patience_ms = patience_ms});
} catch (const Error& error) {
  if (error.fault() != Fault::kUnreachable) throw;
  return std::nullopt;
}

bool is_up(const pb::StatusReply& status, NodeId node) {
  return node < static_cast<NodeId>(status.nodes_size()) && status.nodes(static_cast<int>(node)).up();
}

std::set<NodeId> call_the_roll(ClusterClient& client) {
  constexpr int64_t kLookEveryMs = 250;
  const pb::StatusReply first = fetch_status(client);
  const int64_t patience_ms = longest_silence_ms(first.nodes_size()) + silence_limit_ms(1);
  Calls calls(client.network(), [] {});
  std::set<NodeId> silent;
  std::set<size_t> relayed;  // tags of open calls
  const size_t nodes = first.nodes_size();
  for (NodeId node = 0; std::cmp_less(node, first.nodes_size()); ++node) {
    if (!is_up(first, node) || node == first.leader()) continue;
    silent.insert(node);
    calls.start(node, node, find_leader_request(), {.timeout_ms = patience_ms, .lane = Lane::kControl});
  }
  for (const int64_t end_ms = steady_ms() + patience_ms; !silent.empty() && steady_ms() < end_ms;) {
    if (const auto finished = calls.next_within(kLookEveryMs)) {
      if (!finished->reply.error) silent.erase(static_cast<NodeId>(finished->tag % nodes));
      relayed.erase(finished->tag);
      continue;
    }
    const pb::StatusReply now = fetch_status(client);
    std::erase_if(silent, [&](NodeId node) { return !is_up(now, node) || node == now.leader(); });
    // The leader may reach a node that this client cannot. A heartbeat proves nothing: it may have been
    // queued.
    for (const NodeId node : silent) {
      if (!relayed.insert(nodes + node).second) continue;
      calls.start(nodes + node, node, find_leader_request(),
                  {.timeout_ms = silence_limit_ms(1), .lane = Lane::kControl, .relay = now.leader()});
    }
  }
  return silent;
}

}  // namespace prefixsort
