#pragma once

#include <map>
#include <ranges>
#include <vector>

#include "client/cluster_client.h"

namespace prefixsort {

constexpr int64_t kNodeProbeMs = 1500;

inline auto all_nodes(const ClusterFile& cluster) {
  return std::views::iota(NodeId{0}, static_cast<NodeId>(cluster.nodes.size()));
}

// Sends the request to all these nodes at once, and returns each one's reply or error.
template <typename Nodes>
std::map<NodeId, Reply> call_nodes(ClusterClient& client, const Nodes& nodes, const pb::Request& request,
                                   int64_t timeout_ms) {
  Calls calls(client.network(), [] {});
  for (const NodeId node : nodes) calls.start(node, node, request, {.timeout_ms = timeout_ms});
  std::map<NodeId, Reply> replies;
  while (replies.size() < std::size(nodes))
    if (auto finished = calls.next_within(timeout_ms))
      replies.emplace(static_cast<NodeId>(finished->tag), std::move(finished->reply));
  return replies;
}

// Whether each of the nodes answers a call, by its id.
template <typename Nodes>
std::vector<bool> probe_nodes(ClusterClient& client, const Nodes& nodes, int64_t timeout_ms = kNodeProbeMs) {
  std::vector<bool> answers(client.cluster().nodes.size());
  for (const auto& [node, reply] : call_nodes(client, nodes, find_leader_request(), timeout_ms))
    answers[node] = !reply.error;
  return answers;
}

}  // namespace prefixsort
