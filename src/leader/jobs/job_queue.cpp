#include "leader/jobs/job_queue.h"

#include <algorithm>

#include "job/planning/listed_keys.h"
#include "job/versions.h"
#include "leader/jobs/inheritance.h"
#include "leader/jobs/job_order.h"
#include "leader/planning/base_files.h"
#include "leader/tables/table_changes.h"

namespace prefixsort {

JobQueue::JobQueue(LeaderContext& context, TableManager& tables) : context_(context), tables_(tables) {
  for (const pb::JobRecord* record : oldest_first(context.records)) {
    last_sequence_ = record->sequence();
    if (record->state() <= pb::JOB_QUEUED && is_fleeting(*record)) lost_.push_back(record->id());
    if (record->state() == pb::JOB_LOADING) loading_.insert(record->id());
    if (record->state() == pb::JOB_QUEUED) open_.push_back({record->id(), true});
  }
  inform_registry();
}

void JobQueue::inform_registry() {
  Ids jobs;
  for (const Open& open : open_) {
    if (open.run || open.inherited) jobs.push_back(open.job);
  }
  context_.registry.set_open_jobs(std::move(jobs));
  context_.inventories.expect_uploads(loading_.empty() ? 0 : *loading_.begin());
}

// One that must end before this one starts, or 0.
uint64_t JobQueue::job_ahead_of(const pb::JobRecord& record) const {
  const auto is_ahead = [&](uint64_t job) {
    const pb::JobRecord& other = context_.records.job(job);
    if (other.is_append() && other.state() == pb::JOB_LOADING) return false;
    return other.state() <= pb::JOB_QUEUED && table_of(other) == table_of(record) &&
           place_of(&other) < place_of(&record);
  };
  if (const auto found = std::ranges::find_if(open_, is_ahead, &Open::job); found != open_.end())
    return found->job;
  const auto found = std::ranges::find_if(loading_, is_ahead);
  return found == loading_.end() ? 0 : *found;
}

// Files are listed when a job starts, and by then they may have moved from a retired node, or to an added
// one.
void JobQueue::choose_nodes(pb::JobRecord& record) const {
  *record.mutable_local_nodes() = to_id_set(local_nodes(record.spec()));
  record.set_nodes(static_cast<uint32_t>(context_.world.nodes.size()));
}

// The base is fixed once, so that a later leader goes on from the same one whatever was rolled back
// meanwhile. A job of release 0.3.0, which has no sequence number, may have begun without.
void JobQueue::start(Open& open) {
  pb::JobRecord record = context_.records.job(open.job);
  invariant(record.state() == pb::JOB_QUEUED, "only a queued job starts");
  const pb::JobSpec& spec = record.spec();
  if (spec.merge() && record.has_takedowns())
    return end_unstarted(open.job, pb::JOB_FAILED,
                         "an earlier release accepted this merge, and would have dropped the keys of "
                         "takedowns for good; merge again");
  const bool begun = context_.records.get<pb::JobInput>("input", open.job).has_value() &&
                     spec.input_kind() != pb::INPUT_UPLOAD;
  const uint64_t base =
      record.base_job() == 0 && record.sequence() != 0 && !begun ? tables_.choose_base(spec) : 0;
  const bool makes_table = record.is_append() && spec.merge() && base == 0 && record.base_job() == 0;
  if (makes_table) {
    record.mutable_spec()->set_merge(false);
    record.mutable_spec()->mutable_layout()->set_part_bytes(kDefaultPartBytes);
  }
  const bool has_marks = choose_marks(context_.records, record, open.inherited);
  const bool is_changed = base != 0 || record.unstarted() || makes_table || has_marks;
  try {
    if (record.unstarted()) choose_nodes(record);
  } catch (const Error& error) {
    return end_unstarted(open.job, pb::JOB_FAILED, error.what());
  }
  record.clear_unstarted();
  if (base != 0) {
    record.set_base_job(base);
    choose_to_apply_by_range(
        record, context_.records.get<pb::Dataset>("chunks", open.job).value_or(pb::Dataset()),
        context_.records.get<pb::Report>("report", base).value_or(pb::Report()).distinct_keys());
    if (spec.layout().part_bytes() == 0)
      record.mutable_spec()->mutable_layout()->set_part_bytes(
          context_.records.job(base).spec().layout().part_bytes());
  }
  if (stores_base_with_plan(spec) || is_fleeting(record)) {
    context_.records.amend(Records::Change().put_job(record));
  } else if (is_changed) {
    context_.records.write(Records::Change().put_job(record), {open.job, Counter::kSort});
  }
  open.run = std::make_shared<JobRun>(context_, tables_, record, open.inherited);
}

void JobQueue::start_jobs() {
  std::vector<std::pair<const pb::JobRecord*, Open*>> queued;
  size_t working = 0;
  size_t waiting_with_plans = 0;
  for (Open& open : open_) {
    // A group of posts is small, and takes no place.
    if (open.run && is_fleeting(context_.records.job(open.job))) continue;
    // A job that waits for an absent node holds up only its own table, and must then queue again. One that
    // has a plan cannot, so only a few of those are left uncounted.
    if (open.run && open.run->has_plan()) {
      open.run->set_place(true);
      working += open.run->waiting() && ++waiting_with_plans <= kJobsAtOnce + 1 ? 0 : 1;
    } else if (open.run && open.run->waiting()) {
      open.run->set_place(false);
    } else if (open.run && open.run->has_place()) {
      ++working;
    } else {
      queued.emplace_back(&context_.records.job(open.job), &open);
    }
  }
  // A job is as urgent as the appends that wait behind it.
  std::map<std::string, int32_t> urgency;
  for (const auto& [record, open] : queued)
    if (record->is_append()) urgency[record->spec().table()] = record->spec().priority();
  const auto priority_of = [&](const pb::JobSpec& spec) {
    return urgency.contains(spec.table()) ? urgency.at(spec.table()) : spec.priority();
  };
  std::ranges::sort(queued, {}, [&](const auto& entry) {
    return std::pair(-priority_of(entry.first->spec()), place_of(entry.first));
  });
  const unsigned places = queued.empty() ? 0 : context_.memory.jobs_at_once();
  for (const auto& [record, open] : queued) {
    // One place is kept for an urgent job.
    const bool takes_place = !is_fleeting(*record);
    if (takes_place && working >= places + (priority_of(record->spec()) > 0 ? 1 : 0)) continue;
    if (!open->run && job_ahead_of(*record) != 0) continue;
    open->run ? open->run->set_place(true) : start(*open);
    working += takes_place ? 1 : 0;
  }
}

// At once, since the id may be forgotten by the time that such a job could start.
void JobQueue::end_repeated_appends() {
  Ids repeats;
  for (const Open& open : open_) {
    const pb::JobSpec& spec = context_.records.job(open.job).spec();
    if (!open.run && spec.has_append() && context_.appends.has_any(spec.append()))
      repeats.push_back(open.job);
  }
  for (const uint64_t job : repeats)
    end_unstarted(job, pb::JOB_FAILED, "one of its posts is committed already");
}

void JobQueue::advance(int64_t now_ms) {
  for (const uint64_t job : std::exchange(lost_, {})) {
    if (context_.records.job(job).state() <= pb::JOB_QUEUED)
      end_unstarted(job, pb::JOB_FAILED, "the leader changed");
  }
  open_.remove_if([&](const Open& open) {
    if (!open.run || !open.run->over()) return false;
    context_.memory.release(open.job);
    return true;
  });
  last_counts_.advance();
  end_repeated_appends();
  start_jobs();
  for (const Open& open : open_) {
    if (open.run) open.run->advance(now_ms);
  }
  inform_registry();
  for (const uint64_t job : std::set(loading_)) watch_loader(job, now_ms);
  std::erase_if(loaders_, [&](const auto& loader) { return !loading_.contains(loader.first); });
  std::erase_if(load_checks_, [&](const auto& checks) { return !loading_.contains(checks.first); });
  for (auto& [job, checks] : load_checks_) checks.advance();
  history_.advance(context_.world, [&] {
    TableManager::Jobs jobs = jobs_in_use();
    jobs.read.merge(jobs.open);
    for (const Watcher& watcher : watchers_) jobs.read.insert(watcher.request.job());
    return jobs.read;
  });
}

TableManager::Jobs JobQueue::jobs_in_use() const {
  TableManager::Jobs jobs{.open = loading_};
  jobs.open.insert(last_counts_.jobs().begin(), last_counts_.jobs().end());
  for (const uint64_t load : loading_) {
    const uint64_t base = context_.records.job(load).offered_base();
    for (const uint64_t earlier : base == 0 ? Ids() : context_.records.loads_in(base)) {
      jobs.read.insert(earlier);
      if (load_checks_.contains(load)) jobs.checked.insert(earlier);
    }
  }
  for (const Open& open : open_) {
    jobs.open.insert(open.job);
    const pb::JobRecord& record = context_.records.job(open.job);
    // Appends never end, so no mirror waits for them.
    jobs.running |= !record.is_append() && (!open.run || !open.run->waiting());
    jobs.read.insert(record.base_job());
    for (const uint64_t load : context_.records.loads_of(record)) jobs.read.insert(load);
    if (open.run && open.run->uses_base()) jobs.updated.insert(record.base_job());
  }
  return jobs;
}

bool JobQueue::busy() const {
  return std::ranges::any_of(open_, [](const Open& open) { return !open.run || !open.run->waiting(); });
}

JobQueue::Open* JobQueue::find_open(uint64_t job) {
  const auto found = std::ranges::find(open_, job, &Open::job);
  return found == open_.end() ? nullptr : &*found;
}

const JobRun* JobQueue::find_run(uint64_t job) const {
  const auto found = std::ranges::find(open_, job, &Open::job);
  return found == open_.end() || !found->run || found->run->over() ? nullptr : found->run.get();
}

void JobQueue::end_unstarted(uint64_t job, pb::JobState state, const std::string& error) {
  end_unstarted(context_.records.job(job), state, error);
}

void JobQueue::end_unstarted(pb::JobRecord record, pb::JobState state, const std::string& error) {
  const uint64_t job = record.id();
  invariant(find_run(job) == nullptr, "a job that has started ends itself");
  record.set_state(state);
  record.set_error(error);
  record.clear_lives();
  record.set_ended_unix_ms(context_.host.unix_ms());
  context_.records.write(Records::Change().put_job(record), {job, Counter::kSort});
  loading_.erase(job);
  tables_.unpin(job);
  open_.remove_if([&](const Open& open) { return open.job == job; });
}

JobRun& JobQueue::run_of(const Call& call) {
  const Open* open = find_open(call->charge.job);
  if (open == nullptr || !open->run) fail(Fault::kCancelled, "the job is not running");
  return *open->run;
}

}  // namespace prefixsort
