#pragma once

#include "client/cluster_client.h"

namespace prefixsort {

// The leader's view of the nodes. Throws kUnreachable if no leader answers in time.
pb::StatusReply fetch_status(ClusterClient& client, const AskOptions& options = {});
bool is_up(const pb::StatusReply& status, NodeId node);

}  // namespace prefixsort
