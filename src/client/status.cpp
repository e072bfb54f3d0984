#include "client/status.h"

namespace prefixsort {

pb::StatusReply fetch_status(ClusterClient& client, const AskOptions& options) {
  pb::Request request;
  request.mutable_get_status();
  return client.ask<pb::StatusReply>(request, options);
}

pb::StatusReply fetch_status(const ClusterFile& cluster, int64_t timeout_ms) {
  ClusterClient client(cluster);
  return fetch_status(client, {.patience_ms = timeout_ms});
}

}  // namespace prefixsort
