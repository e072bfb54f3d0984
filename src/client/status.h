#pragma once

#include "client/cluster_client.h"

namespace prefixsort {

// The leader's view of the nodes. Throws kUnreachable if no leader answers in time.
pb::StatusReply fetch_status(ClusterClient& client, const AskOptions& options = {});
// The same, but nothing if none does.
std::optional<pb::StatusReply> try_status(ClusterClient& client, int64_t patience_ms);
bool is_up(const pb::StatusReply& status, NodeId node);

}  // namespace prefixsort
