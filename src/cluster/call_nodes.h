#pragma once

#include <map>

#include "client/cluster_client.h"

namespace prefixsort {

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

}  // namespace prefixsort
