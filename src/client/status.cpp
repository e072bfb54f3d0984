#include "client/status.h"

#include <thread>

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

void await_drained(const ClusterFile& cluster, NodeId node, const std::function<void(uint64_t)>& progress) {
  ClusterClient client(cluster);
  for (uint64_t last_files = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const pb::StatusReply status = fetch_status(client);
    if (static_cast<int>(node) >= status.nodes_size())
      fail(Fault::kFailed, "the leader does not know {}: run `prefixsort cluster sync`",
           cluster.nodes[node].name);
    const uint64_t files = status.nodes(static_cast<int>(node)).files();
    if (files == 0) return;
    if (std::exchange(last_files, files) != files) progress(files);
  }
}

}  // namespace prefixsort
