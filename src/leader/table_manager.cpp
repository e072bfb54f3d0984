#include "leader/table_manager.h"

#include <algorithm>

#include "base/clock.h"
#include "base/log.h"
#include "leader/counting.h"

namespace prefixsort {
namespace {

constexpr int64_t kPinMs = 30'000;
// A node that is only restarting is not worth a round of copies.
constexpr int64_t kRepairDelayMs = 1500;
// Mirrors yield to jobs, but not for ever.
constexpr int64_t kMirrorYieldMs = 600'000;
constexpr size_t kReportsKept = 256;

}  // namespace

// Pins live in the leader's memory, so a new leader gives all readers time to renew theirs.
TableManager::TableManager(LeaderContext& context, int64_t now_ms) : context_(context) {
  for (const std::string_view kind : {"manifest", "chunks"}) {
    for (const uint64_t job : context.records.jobs_with(kind)) pin(job, now_ms);
  }
  for (const auto& [job, record] : context.records.jobs()) {
    if (record.state() == pb::JOB_LOADING) pin(job, now_ms);
  }
}

bool TableManager::pinned(uint64_t job, int64_t now_ms) const {
  const auto found = pinned_ms_.find(job);
  return found != pinned_ms_.end() && now_ms - found->second < kPinMs;
}

TableManager::Kept& TableManager::kept(uint64_t job) {
  if (const auto found = kept_.find(job); found != kept_.end()) return found->second;
  ReplicaRepairer::Subject subject{context_.records.job(job)};
  const auto manifest = context_.records.get<pb::Manifest>("manifest", job);
  const auto plan = context_.records.get<pb::Plan>("plan", job);
  const auto chunks = context_.records.get<pb::Dataset>("chunks", job);
  if (manifest && plan) {
    subject.manifest = *manifest;
    subject.splitters = KeyList(plan->splitters());
  } else if (chunks && !subject.record.has_spec()) {
    subject.dataset = *chunks;
  } else {
    fail(Fault::kMissing, "that version has been replaced or removed, and cleared away; read the table anew");
  }
  const auto report = context_.records.get<pb::Report>("report", job);
  const bool recorded = !report || report->mirrored_ms() != 0;
  auto repairer = std::make_shared<ReplicaRepairer>(std::move(subject), context_.registry.world(),
                                                    context_.registry.file_index().of_job(job));
  return kept_[job] = {std::move(repairer), recorded};
}

void TableManager::advance(int64_t now_ms, const std::set<uint64_t>& in_use, bool jobs_running) {
  std::erase_if(pinned_ms_, [&](const auto& pin) { return now_ms - pin.second >= kPinMs; });
  const bool settled =
      now_ms - context_.registry.last_loss_ms() >= kRepairDelayMs || context_.registry.complete();
  std::set<uint64_t> needed = in_use;
  for (const bool dataset : {false, true}) {
    for (const auto& [name, job] : context_.records.names(dataset)) {
      if (!needed.insert(job).second && !dataset) continue;
      const bool yields =
          jobs_running && unix_ms() - context_.records.job(job).ended_unix_ms() < kMirrorYieldMs;
      const auto busy_effort =
          yields ? ReplicaRepairer::RepairLevel::kSafe : ReplicaRepairer::RepairLevel::kFull;
      tend(job, settled ? busy_effort : ReplicaRepairer::RepairLevel::kReadable, now_ms);
    }
  }
  for (const auto& [job, at_ms] : pinned_ms_) {
    if (needed.insert(job).second && has(job)) tend(job, ReplicaRepairer::RepairLevel::kReadable, now_ms);
  }
  if (now_ms < next_clearing_ms_) return;
  next_clearing_ms_ = now_ms + 250;
  clear_away(needed);
}

void TableManager::tend(uint64_t job, ReplicaRepairer::RepairLevel effort, int64_t now_ms) {
  Kept& entry = kept(job);
  for (NodeCommand& command : entry.repairer->advance(now_ms, effort)) {
    entry.recount_due = true;
    context_.registry.run(
        job, std::move(command), [] {},
        [repairer = std::weak_ptr(entry.repairer)](const Outcome& outcome) {
          if (outcome.error) log("copy_failed", "{}", outcome.error->what());
          if (const auto alive = repairer.lock()) alive->settle(outcome, steady_ms());
        });
  }
  if (!entry.repairer->idle()) return;
  context_.registry.remove(entry.repairer->take_garbage(), clearing_charge(context_.records.job(job)));
  const bool newly_mirrored = !entry.mirror_recorded && entry.repairer->mirrored();
  if (recording_ || !(newly_mirrored || entry.recount_due)) return;
  recording_ = true;
  entry.recount_due = false;
  recount(job, newly_mirrored, [this, job, newly_mirrored] {
    recording_ = false;
    if (has(job)) kept(job).mirror_recorded |= newly_mirrored;
  });
}

void TableManager::recount(uint64_t job, bool mirrored, NodeRegistry::Done done) {
  const pb::JobRecord& record = context_.records.job(job);
  const int64_t age_ms = std::max<int64_t>(1, unix_ms() - record.submitted_unix_ms());
  // Telling nodes that the job is over calls off its tasks, and so would stop the copies under way.
  const bool job_over = kept(job).repairer->idle();
  const Charge charge{job, record.has_spec() ? Counter::kMirror : Counter::kLoad, true};
  collect_counts(context_, record, charge, job_over, [=, this, done = std::move(done)](const auto& round) {
    if (auto report = context_.records.get<pb::Report>("report", job)) {
      merge_later_counts(*report, round);
      if (mirrored) report->set_mirrored_ms(age_ms);
      store_report(context_, *report, charge);
      was_mirrored_.erase(job);
    }
    done();
  });
}

pb::MirrorState TableManager::mirror_state(const pb::JobRecord& job) {
  if (job.state() != pb::JOB_COMMITTED) return pb::MIRROR_STATE_NONE;
  if (job.spec().mirror() == pb::MIRROR_NEVER) return pb::MIRROR_STATE_OFF;
  if (job.spec().mirror() == pb::MIRROR_BEFORE_COMMIT) return pb::MIRROR_STATE_DONE;
  const auto& tables = context_.records.names(false);
  if (const auto found = tables.find(job.spec().table());
      found != tables.end() && found->second == job.id()) {
    return kept(job.id()).mirror_recorded ? pb::MIRROR_STATE_DONE : pb::MIRROR_STATE_RUNNING;
  }
  const auto [known, fresh] = was_mirrored_.try_emplace(job.id());
  if (fresh)
    known->second =
        context_.records.get<pb::Report>("report", job.id()).value_or(pb::Report()).mirrored_ms() != 0;
  return known->second ? pb::MIRROR_STATE_DONE : pb::MIRROR_STATE_NONE;
}

// Files of a job that the catalogue has never heard of stay: a lost catalogue must not take the data along.
void TableManager::clear_away(const std::set<uint64_t>& needed) {
  const auto dead = [&](uint64_t job) {
    return !needed.contains(job) && context_.records.jobs().contains(job);
  };
  std::erase_if(kept_, [&](const auto& entry) { return dead(entry.first); });

  Records::Change change;
  Charge charge;
  for (const std::string_view kind : {"manifest", "plan", "chunks"}) {
    for (const uint64_t job : context_.records.jobs_with(kind)) {
      if (!dead(job)) continue;
      change.drop(kind, job);
      charge = clearing_charge(context_.records.job(job));
    }
  }
  Ids reported = context_.records.jobs_with("report");
  std::erase_if(reported, [&](uint64_t job) { return !dead(job); });
  std::ranges::sort(reported, std::greater(),
                    [&](uint64_t job) { return context_.records.job(job).ended_unix_ms(); });
  for (size_t at = kReportsKept; at < reported.size(); ++at) change.drop("report", reported[at]);
  if (!change.empty()) context_.records.write(change, charge);

  FileIndex& file_index = context_.registry.file_index();
  Ids jobs;
  for (const auto& [job, files] : file_index.jobs()) jobs.push_back(job);
  for (const uint64_t job : jobs) {
    if (!dead(job)) continue;
    context_.registry.remove(list_files(job, file_index.of_job(job)),
                             clearing_charge(context_.records.job(job)));
    file_index.forget_if_empty(job);
    context_.registry.after_deletions(job, [this, job] { fold_bookkeeping(context_, job); });
  }
}

}  // namespace prefixsort
