#pragma once

#include "client/cluster_client.h"

namespace prefixsort {

// The leader's view of the nodes. Throws kUnreachable if no leader answers in time.
pb::StatusReply fetch_status(ClusterClient& client, const AskOptions& options = {});
pb::StatusReply fetch_status(const ClusterFile& cluster, int64_t timeout_ms);

}  // namespace prefixsort
