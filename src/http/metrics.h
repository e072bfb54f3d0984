#pragma once

#include <optional>
#include <set>

#include "base/file.h"
#include "client/json.h"
#include "http/lookup_statistics.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Each of these gives some metrics in Prometheus's text format, and the texts may be joined.

// What only the node itself knows.
std::string format_node_metrics(const std::string& node, const LookupStatistics& lookups, const Path& disk);
// `alarms` is nothing if etcd does not answer.
std::string format_health_metrics(bool leader_answers, const std::optional<std::set<std::string>>& alarms);
// `cluster` and `tables` are what /v1/cluster and /v1/tables return.
std::string format_cluster_metrics(const Json& cluster, const pb::JobList& jobs, const Json& tables);

}  // namespace prefixsort
