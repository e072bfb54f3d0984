#pragma once

#include "backup/place.h"
#include "client/cluster_client.h"
#include "format/medium.h"

namespace prefixsort {

// What the node has to work with.
struct SpanHost {
  ClusterClient& client;
  Path draft;
  std::function<std::unique_ptr<Medium>(const pb::FileName&)> open_own;  // throws unless it holds the segment
};

// A node's work on one span of a backup: writes its changes, or all of its keys if it has no chain that is
// sound and worth going on with. What an earlier try has finished is kept.
pb::BackupReply write_span(const SpanHost& host, const BackupPlace& place, const pb::BackupStep::Span& step);

}  // namespace prefixsort
