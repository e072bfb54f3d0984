#pragma once

#include "client/json.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Prometheus's text format. `cluster` and `tables` are what /v1/cluster and /v1/tables return.
std::string format_metrics(const Json& cluster, const pb::JobList& jobs, const Json& tables);

}  // namespace prefixsort
