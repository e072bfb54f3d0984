#include "client/status.h"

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

}  // namespace prefixsort
