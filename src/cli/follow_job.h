#pragma once

#include "client/cluster_client.h"

namespace prefixsort {

// Waits for the verdict, under a progress bar. The result has the report.
pb::JobView follow_job(ClusterClient& client, uint64_t job, bool until_mirrored);

// Says how many S3 objects of the input had no checksum to compare, if any.
void warn_of_unchecked(uint64_t objects);

// Prints the summary of a committed job, or throws the reason why it was not committed.
void announce_verdict(const ClusterClient& client, const pb::JobView& job);

}  // namespace prefixsort
