#pragma once

#include "client/explain/measured_job.h"
#include "client/json.h"

namespace prefixsort {

// Where a job's time went. docs/explain.md lists the fields. If `link_mbit` is 0, the links' rate is taken
// from what they have carried.
Json explanation_json(const MeasuredJob& job, uint64_t link_mbit);

// The same for a job of this cluster, with its id and state. `view` must have its report.
Json explain_job(ClusterClient& client, const pb::JobView& view, uint64_t link_mbit);

}  // namespace prefixsort
