#include "client/jobs.h"

#include <charconv>

#include "base/clock.h"
#include "protocol/disk_refusal.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr unsigned kJobIdBits = 48;
constexpr uint32_t kProgressEveryMs = 250;
constexpr int64_t kOutageNoticeMs = 10'000;
constexpr int64_t kLongestOutageMs = 3'600'000;

}  // namespace

uint64_t new_job_id() { return std::max<uint64_t>(1, random_id() >> (64 - kJobIdBits)); }

uint64_t parse_job_id(const std::string& text) {
  uint64_t job = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), job, 16);
  if (error != std::errc() || end != text.data() + text.size() || job == 0 || job >> kJobIdBits != 0) {
    fail(Fault::kUsage, "'{}' is not a job's id; `prefixsort job list` shows them", text);
  }
  return job;
}

bool has_ended(const pb::JobView& job) {
  const pb::JobState state = job.record().state();
  return state == pb::JOB_COMMITTED || state == pb::JOB_FAILED || state == pb::JOB_CANCELLED;
}

uint64_t begin_load(ClusterClient& client, uint64_t job, const pb::JobSpec& spec, bool yields,
                    std::optional<uint64_t> ticket) {
  pb::Request request;
  if (ticket) request.mutable_begin_load()->set_ticket(*ticket);
  request.mutable_begin_load()->mutable_patience()->set_ms(spec.patience_ms());
  request.mutable_begin_load()->mutable_patience()->set_yields(yields);
  request.mutable_begin_load()->set_job(job);
  *request.mutable_begin_load()->mutable_spec() = spec;
  return client.ask<pb::Accepted>(request).job();
}

void fail_load(ClusterClient& client, uint64_t job, const Error& error) try {
  constexpr int64_t kFarewellPatienceMs = 2'000;
  pb::Request request;
  request.mutable_fail_load()->set_job(job);
  request.mutable_fail_load()->set_error(error.what());
  client.ask(request, {.patience_ms = kFarewellPatienceMs});
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the load ends anyway, once its pin lapses
}

uint64_t submit_job(ClusterClient& client, const pb::JobSpec& spec) {
  pb::Submit submit;
  submit.set_job(new_job_id());
  *submit.mutable_spec() = spec;
  return submit_job(client, submit);
}

uint64_t submit_job(ClusterClient& client, const pb::Submit& submit) {
  return offer_job(client, submit).job();
}

pb::Accepted offer_job(ClusterClient& client, const pb::Submit& submit) {
  pb::Request request;
  *request.mutable_submit() = submit;
  try {
    return client.ask<pb::Accepted>(request, {.patience_ms = kHandOverPatienceMs});
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable) throw;
    fail(Fault::kUnreachable, "{}. `prefixsort job status {}` will tell whether the job was accepted",
         error.what(), job_name(submit.job()));
  }
}

pb::JobView fetch_job(ClusterClient& client, uint64_t job, uint32_t wait_ms) {
  pb::Request request;
  request.mutable_watch_job()->set_job(job);
  request.mutable_watch_job()->set_wait_ms(wait_ms);
  return client.ask<pb::JobView>(request, {.hold_ms = wait_ms});
}

pb::JobView fetch_report(ClusterClient& client, uint64_t job) {
  pb::Request request;
  request.mutable_watch_job()->set_job(job);
  request.mutable_watch_job()->set_report(true);
  return client.ask<pb::JobView>(request);
}

pb::JobView cancel_job(ClusterClient& client, uint64_t job) {
  pb::Request request;
  request.set_cancel_job(job);
  return client.ask<pb::JobView>(request);
}

pb::JobList list_jobs(ClusterClient& client, const std::string& open_on) {
  pb::Request request;
  request.mutable_list_jobs()->set_open_on(open_on);
  return client.ask<pb::JobList>(request);
}

pb::JobView wait_for_job(ClusterClient& client, uint64_t job, const WaitOptions& options) {
  pb::Request request;
  pb::WatchJob& watch = *request.mutable_watch_job();
  watch.set_job(job);
  watch.set_wait_ms(kProgressEveryMs);
  watch.set_mirrored(options.until_mirrored);
  std::optional<int64_t> outage_since_ms;
  for (const int64_t began_ms = steady_ms();;) {
    try {
      auto view = client.ask<pb::JobView>(request, {kOutageNoticeMs, kProgressEveryMs});
      outage_since_ms.reset();
      if (watch.report()) return view;
      options.on_progress(view);
      // A report is dear on a large cluster, so it is asked for only at the end.
      const bool mirroring = options.until_mirrored && view.mirror_state() == pb::MIRROR_STATE_RUNNING;
      watch.set_report(has_ended(view) && !mirroring);
      if (mirroring && has_lasted(view.refusal(), steady_ms() - began_ms, kRoomPatienceMs)) {
        fail(Fault::kDisk,
             "job {} has committed, but its mirror is waiting for a disk that takes its copies ({}). It goes "
             "on once you free space or add nodes",
             job_name(job), view.refusal().error());
      }
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnreachable) throw;
      if (!outage_since_ms) options.on_outage(error);
      outage_since_ms = outage_since_ms.value_or(steady_ms());
      if (steady_ms() - *outage_since_ms < kLongestOutageMs) continue;
      fail(Fault::kUnreachable, "{}. The job goes on once the cluster is back: run `prefixsort job wait {}`",
           error.what(), job_name(job));
    }
  }
}

}  // namespace prefixsort
