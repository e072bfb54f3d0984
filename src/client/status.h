#pragma once

#include <set>

#include "client/cluster_client.h"

namespace prefixsort {

// The leader's view of the nodes. Throws kUnreachable if no leader answers in time.
pb::StatusReply fetch_status(ClusterClient& client, const AskOptions& options = {});
// The same, but nothing if none does.
std::optional<pb::StatusReply> try_status(ClusterClient& client, int64_t patience_ms);
bool is_up(const pb::StatusReply& status, NodeId node);
// Waits until each node that is up has been heard since this call, or has been given up, so that the leader
// counts no copy that was lost before. Returns those that are still silent after the longest that should
// take.
std::set<NodeId> call_the_roll(ClusterClient& client);

}  // namespace prefixsort
