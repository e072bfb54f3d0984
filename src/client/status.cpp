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
  for (NodeId node = 0; std::cmp_less(node, first.nodes_size()); ++node) {
    if (!is_up(first, node) || node == first.leader()) continue;
    silent.insert(node);
    calls.start(node, node, find_leader_request(), {.timeout_ms = patience_ms, .lane = Lane::kControl});
  }
  for (const int64_t end_ms = steady_ms() + patience_ms; !silent.empty() && steady_ms() < end_ms;) {
    if (const auto finished = calls.next_within(kLookEveryMs)) {
      if (!finished->reply.error) silent.erase(static_cast<NodeId>(finished->tag));
      continue;
    }
    // A node that this client cannot reach still sends the leader heartbeats.
    std::erase_if(silent, [&, now = fetch_status(client)](NodeId node) {
      const auto beat = [&](const pb::StatusReply& status) {
        return status.nodes(static_cast<int>(node)).last().SerializeAsString();
      };
      return !is_up(now, node) || beat(now) != beat(first);
    });
  }
  return silent;
}

}  // namespace prefixsort
