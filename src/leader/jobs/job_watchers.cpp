// How the job queue tells clients where their jobs stand.

#include "leader/jobs/counting.h"
#include "leader/jobs/job_order.h"
#include "leader/jobs/job_queue.h"
#include "leader/tables/table_changes.h"
#include "protocol/names.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

std::string wait_for_place(const MemoryBudget& memory) {
  return memory.jobs_at_once() < kJobsAtOnce ? "waiting: other jobs, since the leader's memory is full"
                                             : "waiting: a place among the jobs that run at once";
}

}  // namespace

void JobQueue::cancel(uint64_t job, const Call& call) {
  history_.check_known(job);
  const Open* open = find_open(job);
  if (open != nullptr && open->run) {
    open->run->cancel();
  } else if (context_.records.job(job).state() <= pb::JOB_QUEUED) {
    end_unstarted(job, pb::JOB_CANCELLED, "the job was cancelled");
  }
  // An earlier verdict may be waiting for its report.
  pb::WatchJob verdict;
  verdict.set_job(job);
  watchers_.push_back({verdict, call, INT64_MAX});
}

// Until its report is complete.
bool JobQueue::is_running(uint64_t job) const {
  return find_run(job) != nullptr || last_counts_.jobs().contains(job);
}

// The verdict is shown only with its full report. But whoever cancels a job need not wait for that.
pb::JobState JobQueue::shown_state(uint64_t job) const {
  const pb::JobState state = context_.records.job(job).state();
  return state != pb::JOB_CANCELLED && is_running(job) ? pb::JOB_RUNNING : state;
}

pb::JobView JobQueue::view(uint64_t job, bool with_report) {
  pb::JobView view;
  *view.mutable_record() = context_.records.job(job);
  view.mutable_record()->set_state(shown_state(job));
  view.mutable_record()->clear_lives();
  if (const JobRun* run = find_run(job)) {
    run->describe_progress(view);
    if (!run->has_place() && !run->waiting()) view.set_phase(wait_for_place(context_.memory));
    if (with_report) *view.mutable_report() = run->report();
    return view;
  }
  view.set_mirror_state(tables_.mirror_state(view.record()));
  if (view.mirror_state() == pb::MIRROR_STATE_RUNNING) {
    const pb::DiskRefusal& refusal = *view.mutable_refusal() = tables_.version(job).refusal();
    // A copy that has run for so long has probably found room.
    if (!refusal.error().empty() && refusal.ended_ago_ms() < kCopyStallMs)
      view.set_waiting_for(fmt::format("a disk that takes its copies ({})", refusal.error()));
  }
  if (view.record().state() == pb::JOB_QUEUED) view.set_phase(wait_for_place(context_.memory));
  if (const uint64_t ahead = view.record().state() == pb::JOB_QUEUED ? job_ahead_of(view.record()) : 0)
    view.set_phase(fmt::format("waiting: job {} was submitted to this table first", job_name(ahead)));
  if (with_report)
    *view.mutable_report() =
        view.record().has_summary() ? view.record().summary() : read_report(context_, job);
  view.mutable_record()->clear_summary();
  return view;
}

pb::JobList JobQueue::list(const pb::ListJobs& request) {
  std::vector<const pb::JobRecord*> records;
  if (request.open_on().empty()) {
    records = oldest_first(context_.records);
  } else {
    for (const uint64_t job : jobs_in_use().open)
      if (const pb::JobRecord& record = context_.records.job(job); table_of(record) == request.open_on())
        records.push_back(&record);
    std::ranges::sort(records, {}, place_of);
  }
  pb::JobList list;
  for (const pb::JobRecord* record : records) {
    if (record->is_append() && record->state() > pb::JOB_RUNNING) continue;
    const bool has_failed_upload = record->state() == pb::JOB_FAILED && !record->loading_for().empty();
    if (record->has_spec() || record->state() == pb::JOB_LOADING || has_failed_upload)
      *list.add_jobs() = view(record->id(), false);
  }
  return list;
}

void JobQueue::watch(const pb::WatchJob& request, const Call& call) {
  history_.check_known(request.job());
  const pb::JobView now = view(request.job(), false);
  const auto wait = [=, this] {
    watchers_.push_back({request, call, context_.host.steady_ms() + request.wait_ms()});
  };
  const bool is_copying = now.mirror_state() == pb::MIRROR_STATE_RUNNING ||
                          (now.record().state() == pb::JOB_COMMITTED && !is_running(request.job()) &&
                           tables_.has_uncounted_copies(request.job()));
  if (request.report() && !request.mirrored() && request.wait_ms() == 0 && is_copying) {
    tables_.recount(request.job(), false, wait);
  } else {
    wait();
  }
}

void JobQueue::answer_watchers(int64_t now_ms) {
  // A report shows only what is stored, so it waits a moment for bytes that are about to be.
  constexpr int64_t kMostTidyingMs = 1000;
  watchers_.remove_if([&](Watcher& watcher) {
    const uint64_t job = watcher.request.job();
    if (const pb::JobRecord& record = context_.records.job(job);
        watcher.request.verdict_only() && record.state() > pb::JOB_RUNNING) {
      pb::JobView verdict;
      *verdict.mutable_record() = record;
      watcher.call->answer(verdict.SerializeAsString());
      return true;
    }
    const bool waits = shown_state(job) <= pb::JOB_RUNNING ||
                       (watcher.request.mirrored() && !is_running(job) &&
                        tables_.mirror_state(context_.records.job(job)) == pb::MIRROR_STATE_RUNNING);
    if (waits ? now_ms < watcher.deadline_ms : watcher.request.report() && is_running(job)) return false;
    if (watcher.request.report() && !is_running(job)) {
      watcher.due_ms = std::min(watcher.due_ms, now_ms);
      if (!tables_.is_tidying(job))
        store_late_bookkeeping(context_, job);
      else if (now_ms - watcher.due_ms < kMostTidyingMs)
        return false;
    }
    watcher.call->answer(view(job, watcher.request.report()).SerializeAsString());
    return true;
  });
}

}  // namespace prefixsort
