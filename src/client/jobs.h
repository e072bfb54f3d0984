#pragma once

#include "client/cluster_client.h"
#include "protocol/timing.h"

namespace prefixsort {

// Handing over input that is already stored is worth outlasting a restart of the cluster.
constexpr int64_t kHandOverPatienceMs = 120'000;

// How long a command waits for disks that refuse every copy. What was just removed is freed within that.
constexpr int64_t kRoomPatienceMs = kPinMs + 15'000;

uint64_t new_job_id();
uint64_t parse_job_id(const std::string& text);  // throws kUsage
bool has_ended(const pb::JobView& job);

// Returns the job, as `submit_job` does. A Pin must follow.
uint64_t begin_load(ClusterClient& client, uint64_t job, const pb::JobSpec& spec, bool yields = false,
                    std::optional<uint64_t> ticket = std::nullopt);
void fail_load(ClusterClient& client, uint64_t job, const Error& error);
// An upload is not accepted while the answer has a shortfall.
pb::Accepted offer_job(ClusterClient& client, const pb::Submit& submit);
// Returns the job, which is an earlier one if that had the same request id.
uint64_t submit_job(ClusterClient& client, const pb::Submit& submit);
uint64_t submit_job(ClusterClient& client, const pb::JobSpec& spec);
// Returns when the job has ended, or after `wait_ms`.
pb::JobView fetch_job(ClusterClient& client, uint64_t job, uint32_t wait_ms = 0);
pb::JobView fetch_report(ClusterClient& client, uint64_t job);
pb::JobView cancel_job(ClusterClient& client, uint64_t job);
// With a table, the list may have only its open jobs.
pb::JobList list_jobs(ClusterClient& client, const std::string& open_on = {});

struct WaitOptions {
  bool until_mirrored = false;
  std::function<void(const pb::JobView&)> on_progress;
  std::function<void(const Error&)> on_outage;  // once each time that the cluster stops answering
};

// Waits for the verdict, through changes of leader and restarts of the cluster. The result has the report.
// Throws if it waits for a mirror that the disks keep refusing.
pb::JobView wait_for_job(ClusterClient& client, uint64_t job, const WaitOptions& options);

}  // namespace prefixsort
