#pragma once

#include "client/cluster_client.h"
#include "delta/marks.h"

// A client's part in a table's marks: see delta/marks.h.
namespace prefixsort {

std::string fetch_mark_secret(ClusterClient& client, const std::string& table);
// Stores them for the commit of a job that is loading. If the cluster has no room, the log is `lost`.
pb::MarkLog stage_marks(ClusterClient& client, uint64_t job, const MarkSteps& steps);

}  // namespace prefixsort
