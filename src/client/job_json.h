#pragma once

#include <array>

#include "client/cluster_client.h"
#include "client/json.h"

namespace prefixsort {

// In the order of `Counter`.
constexpr std::array<const char*, kCounters> kCounterNames = {"sort", "replication", "mirror", "upkeep",
                                                              "load"};

// {"sort": 1, "replication": 2, ...}
Json bytes_by_counter_json(const ByteCounts& counts);
std::string job_state_name(pb::JobState state);
// A job's state and progress. docs/commands.md lists the fields of both.
Json job_json(const ClusterClient& client, const pb::JobView& job);
Json jobs_json(const ClusterClient& client, const pb::JobList& list);
// False for an old job whose report release 0.3.0 has dropped.
bool has_report(const pb::JobView& job);
Json report_json(const ClusterClient& client, const pb::JobView& job);

}  // namespace prefixsort
