#pragma once

#include "backup/place.h"
#include "base/slots.h"
#include "client/cluster_client.h"
#include "format/medium.h"

namespace prefixsort {

// What the node has to work with.
struct SpanHost {
  ClusterClient& client;
  Path draft;
  std::function<std::unique_ptr<Medium>(const pb::FileName&)> open_own;  // throws unless it holds the segment
  Slots& chain_turns;
};

// A node's work on one span of a backup: writes its changes, or all of its keys if it has no chain that is
// sound and worth going on with. It goes on from what an earlier try has finished, since only a
// publication may delete that: a rival may be about to name it.
pb::BackupReply write_span(const SpanHost& host, const BackupPlace& place, const pb::BackupStep::Span& step);

}  // namespace prefixsort
