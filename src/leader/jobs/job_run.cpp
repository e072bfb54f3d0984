#include "leader/jobs/job_run.h"

#include "base/usage.h"
#include "job/budget/tally.h"
#include "job/matches.h"
#include "job/planning/sifting.h"
#include "job/versions.h"
#include "leader/jobs/counting.h"
#include "leader/tables/table_changes.h"
#include "leader/tables/takedowns.h"
#include "protocol/names.h"
#include "protocol/timing.h"

namespace prefixsort {

JobRun::JobRun(LeaderContext& context, TableManager& tables, const pb::JobRecord& record, bool inherited)
    : context_(context), job_(context, tables, record, inherited), cpu_at_start_ms_(thread_cpu_ms()) {
  context.calls.set_payer(record.id(), [this](uint64_t bytes) { return job_.budget.pay(bytes); });
  if (record.spec().input_kind() != pb::INPUT_LOCAL) job_.budget.plan_for_a_loss();
  begun_ms_ = context.world.now_ms - (inherited ? job_.age_ms() : 0);
}

void JobRun::advance(int64_t now_ms) {
  note_lives();
  if (phase_ >= Phase::kReporting) return count_finally(now_ms);
  try {
    if (job_.failure.empty()) go_on();
  } catch (const Error& error) {
    if (!context_.records.sound()) throw;
    job_.failure = error.what();
    record_.set_fault(static_cast<uint32_t>(error.fault()));
  }
  if (!job_.failure.empty() && phase_ < Phase::kReporting) end(pb::JOB_FAILED, job_.failure, {});
}

// Throws to fail the job.
void JobRun::go_on() {
  record_late_lives();
  check_guards(std::nullopt);
  survey_.advance();
  askers_.remove_if([&](const Asker& asker) {
    if (asker.call->from.node != context_.host.self && asker.call->connection.expired()) return true;
    pb::AskFunds granted;
    granted.set_bytes(machine_.extend(asker.request));
    if (granted.bytes() > 0) asker.call->answer(granted.SerializeAsString());
    return granted.bytes() > 0;
  });
  machine_.advance();
  if (machine_.source_set() && (job_.has_removals() || record_.has_marks()) &&
      !report_.has_source_matches()) {
    MatchCount::note_sources(job_.files, machine_.sources(), report_);
    job_.budget.charge(report_.source_matches().ByteSizeLong() *
                       (job_.keepers + 2));  // it goes with the plan
  }
  if (machine_.source_set()) heir_.note_sources(machine_.sources());
  if (const auto& source_set = machine_.source_set(); source_set && machine_.wants_plan()) {
    note_inputs();
    planner_.begin(*source_set);
  }
  if (const SourceSet* most = machine_.early_sources()) planner_.begin(*most);
  if (job_.failure.empty() && planner_.advance()) machine_.advance();
  doubts_.advance();
  record_crashes();
  diary_.look();
  for (NodeCommand& command : std::exchange(job_.commands, {})) {
    diary_.follow(command);
    context_.registry.run(record_.id(), std::move(command), job_.until_verdict, "task_failed");
  }
  const auto& scheduler = machine_.scheduler();
  if (phase_ == Phase::kConfirmed && !file_list_.collecting()) {
    phase_ = Phase::kRunning;
    if (scheduler && machine_.can_commit() && doubts_.are_settled()) commit(*scheduler);
    if (const auto& restorer = machine_.restorer(); restorer && machine_.can_commit()) commit(*restorer);
  } else if (phase_ == Phase::kRunning && machine_.can_commit() && doubts_.are_settled()) {
    confirm();
  }
}

void JobRun::ask_funds(const pb::AskFunds& request, std::shared_ptr<Incoming> call) {
  if (phase_ >= Phase::kReporting) fail(Fault::kCancelled, "the job has ended");
  askers_.remove_if([&](const Asker& asker) { return asker.request.attempt() == request.attempt(); });
  askers_.push_back({request, std::move(call)});
}

// A node that restarted before the job began has not crashed in it. But it may have taken part in the upload.
void JobRun::note_lives() {
  const auto earlier = record_.lives();
  context_.world.note_lives(record_, begun_ms_);
  for (int node = 0; node < earlier.size() && !job_.chunks.chunks().empty(); ++node) {
    if (earlier[node] != 0 && earlier[node] != record_.lives(node)) name_unknown(report_, node);
  }
}

// A later leader would take such a node's next life for its first.
void JobRun::record_late_lives() {
  const pb::JobRecord& stored = context_.records.job(record_.id());
  if (std::ranges::equal(stored.lives(), record_.lives())) return;
  pb::JobRecord noted = stored;
  *noted.mutable_lives() = record_.lives();
  if (job_.budget.pay((noted.ByteSizeLong() + PlanBudget::kTaskBytes) * (job_.keepers + 2)))
    context_.records.write(Records::Change().put_job(noted), job_.charge());
}

// Before the bound is passed, since a later leader could not tell that a node had been silent for so long.
void JobRun::record_crashes() {
  if (!report_.crashed().empty() || job_.crashed.empty()) return;
  report_.mutable_crashed()->Assign(job_.crashed.begin(), job_.crashed.end());
  context_.records.write(Records::Change().put_report(record_.id(), report_), job_.charge());
}

// Heartbeats would miss a node that died in the last seconds, so each one vouches for its files anew.
void JobRun::confirm() {
  phase_ = Phase::kConfirming;
  file_list_.collect(machine_.sources());
  context_.inventories.refresh(context_.inventories.nodes_with_gaps(), job_.charge(), [] {});
  collect_counts(context_, record_, job_.charge(), false, job_.until_verdict.bind([this](const Round& round) {
    merge_counts(report_, round);
    context_.inventories.refresh(context_.registry.nodes_in_doubt(round.answers), job_.charge(),
                                 job_.until_verdict.bind([this] { phase_ = Phase::kConfirmed; }));
  }));
}

// `keys` are those of the result, once they are known.
void JobRun::check_guards(std::optional<uint64_t> keys) {
  const pb::JobSpec& spec = record_.spec();
  const pb::Table table = context_.records.table_or_empty(spec.table());
  check_not_upset(context_.records.job(record_.id()), spec);
  check_table(context_.records, spec);
  if (spec.merge() && current_version(table).job() != record_.base_job())
    fail(Fault::kConflict, "table {} was rolled back while the merge ran; merge again", spec.table());
  if (record_.is_append() && current_version(table).job() != record_.base_job())
    fail(Fault::kConflict, "table {} was made while its first append ran; append again", spec.table());
  heir_.check();
  if (keys) check_shrinkage(spec, job_.tables.keys_of(table), *keys, heir_.newly_taken_down());
}

// What was noted for the plan stands if sources have been lost since, and no range needed them again.
void JobRun::note_inputs() {
  const auto& sources = job_.files.sources;
  const auto is_known = [&](uint64_t source) { return sources.contains(source); };
  const bool is_whole = !machine_.sources().empty() && std::ranges::all_of(machine_.sources(), is_known);
  if (!is_whole && !report_.node_inputs().empty()) return;
  report_.clear_node_inputs();
  std::map<NodeId, pb::Report::NodeInput> inputs;
  for (const uint64_t source : machine_.sources()) {
    const auto found = sources.find(source);
    if (found == sources.end()) continue;
    const pb::InputSummary& read = found->second.input();
    pb::Report::NodeInput& input = inputs[origin_of(source)];
    input.set_files(input.files() + found->second.files());
    input.set_bytes(input.bytes() + read.totals().bytes() + read.header_bytes() + read.removed_bytes());
  }
  for (const pb::FileListing& listing : job_.input.listings()) {
    pb::Report::NodeInput& input = inputs[listing.node()];
    input.set_files(input.files() + listing.known_files());
    input.set_bytes(input.bytes() + listing.known_bytes());
  }
  for (auto& [node, input] : inputs) {
    input.set_node(node);
    *report_.add_node_inputs() = input;
  }
}

// See TableManager::choose_base.
std::string JobRun::why_no_base() const {
  const pb::JobSpec& spec = record_.spec();
  if (spec.from_scratch() || current_version(context_.records.table_or_empty(spec.table())).job() == 0)
    return {};
  return spec.mirror() == pb::MIRROR_NEVER ? "it was not mirrored, and --mirror never would have mirrored it"
                                           : "some of it could not be read";
}

void JobRun::note_base(const pb::JobRecord& base) {
  report_.set_base_version(std::max<uint64_t>(1, base.version()));  // release 0.3.0 made only first versions
  const auto files = job_.input.reuses_files() ? job_.base_files() : std::nullopt;
  if (!files) return;
  report_.set_files_reused(job_.input.known_loads().empty() ? count_files(*files) : 0);
  for (const uint64_t load : job_.input.known_loads()) {
    const auto listed = context_.records.get<pb::InputFiles>("files", load);
    report_.set_files_reused(report_.files_reused() + (listed ? count_files(*listed) : 1));
  }
  *report_.mutable_input() = with_dropped_lines(report_.input(), files->input());
}

void JobRun::commit(const auto& scheduler) {
  invariant(job_.plan.has_value(), "attempts follow the plan");
  const Ids by_range = scheduler.winners();
  Ids winners = by_range;
  std::erase(winners, 0);
  TallyBase base;
  if (job_.base && uses_base())
    base = {job_.base->version.totals(), job_.extends_base(), scheduler.shared_segments()};
  if (job_.base && job_.plan->has_gaps()) {
    base.version = &job_.base->version;
    base.spans = job_.base->spans(scheduler.splitters());
    base.dropped = to_ids(job_.plan->dropped());
  }
  MatchCount matches(job_.chunks, job_.files, report_, winners);
  const auto base_files = job_.extends_base() ? job_.base_files() : std::nullopt;
  if (base_files && !record_.spec().merge()) matches.add_reused(*base_files);
  matches.check();
  heir_.count(matches.unlisted());
  Tally result = tally(job_.files, by_range, scheduler.splitters(), base);
  report_.set_prefix_sum(result.report.prefix_sum());
  check_guards(result.report.kept().keys());
  // The right to append must not remove a copy.
  if (record_.is_append() && record_.spec().layout().unique() && result.report.removed_keys() > 0 &&
      !context_.records.job(record_.base_job()).spec().layout().unique()) {
    fail(Fault::kTaken, "table {0} has repeated lines; first run `prefixsort merge {0} -u /dev/null`",
         record_.spec().table());
  }
  const Totals kept = to_totals(result.report.kept());
  if (record_.is_append() && record_.base_job() != 0) {
    check_append(job_.tables.version(record_.base_job()).subject().manifest,
                 to_totals(job_.files.attempts.at(winners.front()).metadata().input().totals()), kept,
                 record_.spec().layout().unique());
  }
  report_.clear_input();
  report_.MergeFrom(result.report);
  report_.set_races(scheduler.races());
  matches.describe(report_);
  if (base_files && record_.spec().merge()) matches.add_reused(*base_files);
  Records::Change change;
  add_restored_takedowns(context_, record_, *job_.plan, change);
  if (is_fleeting(record_)) change.put("plan", record_.id(), *job_.plan);
  const auto pay = [&](uint64_t bytes) { return job_.budget.pay(bytes * (job_.keepers + 2)); };
  const StoredVersion* below = job_.base ? &job_.base->version : nullptr;
  const pb::Manifest layer = make_layer(std::move(result.manifest), result.numbers, *job_.plan, below, pay);
  check_layer(layer, uses_base() ? below : nullptr, kept);
  change.put("manifest", record_.id(), layer);
  if (job_.base && uses_base()) {
    note_base(job_.base->version.record);
    if (record_.spec().merge())
      note_merged_bytes(record_, job_.base->version.record,
                        job_.files.attempts.at(winners.front()).metadata().input().totals().bytes());
    if (!machine_.restorer()) {
      report_.set_files_unused(file_list_.why_unused());
      report_.set_hashes_unused(why_not_sifted(job_, machine_.sources()));
    }
  } else {
    if (record_.base_job() == 0) report_.set_base_unused(why_no_base());
    record_.clear_base_job();
  }
  auto files = file_list_.finish(job_.files.attempts.at(winners.front()).metadata().input());
  heir_.bequeath(files ? &*files : nullptr);
  if (files) {
    if (!files->removals_digest().empty()) *files->mutable_matches() = matches.sum();
    change.put("files", record_.id(), *files);
  }
  record_.set_version(job_.tables.add_version(record_, change));
  if (record_.is_append()) {
    context_.appends.add(record_, change);
    record_.mutable_spec()->mutable_append()->Clear();
  }
  end(pb::JOB_COMMITTED, "", std::move(change));
}

void JobRun::cancel() {
  if (phase_ < Phase::kReporting) end(pb::JOB_CANCELLED, "the job was cancelled", {});
}

void JobRun::end(pb::JobState state, const std::string& error, Records::Change change) {
  invariant(phase_ < Phase::kReporting, "a job has one verdict");
  phase_ = Phase::kReporting;
  note_lives();
  record_.set_state(state);
  record_.set_error(error);
  record_.set_ended_unix_ms(context_.host.unix_ms());
  note_inputs();
  diary_.write(report_);
  if (state == pb::JOB_COMMITTED && uses_base())
    report_.set_mirrored_ms(std::max<int64_t>(1, record_.ended_unix_ms() - record_.submitted_unix_ms()));
  report_.clear_source_matches();
  report_.clear_least_source_matches();
  if (const auto& scheduler = machine_.scheduler()) report_.set_ranges_kept(scheduler->kept_ranges());
  absent_ = machine_.crashed(true);
  name_crashed();
  job_.until_verdict.end();
  context_.calls.set_payer(record_.id(), nullptr);
  askers_.clear();
  report_.set_coordinator_cpu_ms(thread_cpu_ms() - cpu_at_start_ms_);
  pb::JobRecord ended = record_;
  ended.clear_lives();
  // If another leader must complete the report, it cannot learn all that this one has sent meanwhile.
  pb::Report provisional = report_;
  provisional.set_provisional(true);
  name_unknown(provisional, context_.host.self);
  change.put_job(ended).put_report(record_.id(), provisional);
  context_.records.write(change, job_.charge());
  verdict_stored_ms_ = context_.host.unix_ms() - record_.ended_unix_ms();
  context_.host.log("job_ended", "{} {}", job_name(record_.id()), error.empty() ? "is committed" : error);
  // Its runs are no copy, so they can go with the last count, and one report has the bytes of both.
  if (state == pb::JOB_COMMITTED && uses_base()) job_.tables.remove_garbage(record_.id(), closing_charge());
  next_count_ms_ = context_.host.steady_ms();
  last_count_ms_ = next_count_ms_ + (2 * silence_limit_ms(record_.nodes()));
  count_finally(next_count_ms_);
}

// A node that is down at the verdict may only have had its connections broken. It counts as absent only if
// it also stays silent for the whole limit, so the report waits for that or for its return.
bool JobRun::doubts_an_absence() const {
  const Liveness& liveness = context_.registry.liveness();
  // One that is heard but has not returned for so long cannot be dialled.
  const int64_t due_ms = context_.registry.last_loss_ms() + (2 * silence_limit_ms(record_.nodes()));
  const bool is_early = context_.host.steady_ms() < std::min(last_count_ms_, due_ms);
  return std::ranges::any_of(absent_, [&](NodeId node) {
    return !context_.world.up(node) && !liveness.silent(node) && (is_early || liveness.overdue(node));
  });
}

void JobRun::name_crashed() {
  const std::set<NodeId> certain = machine_.crashed(false);
  report_.clear_crashed();
  for (const NodeId node : absent_) {
    if (certain.contains(node) || context_.registry.liveness().silent(node) || has_restarted(report_, node))
      report_.add_crashed(node);
  }
}

// The verdict's own bytes can only be counted after it. Work that it has cut short goes on sending for a
// moment, so the nodes are asked until their counts stand still, and no socket holds more.
void JobRun::count_finally(int64_t now_ms) {
  if (now_ms < next_count_ms_ || (counted_ && doubts_an_absence())) return;
  next_count_ms_ = INT64_MAX;
  ++final_counts_;
  const Charge closing = closing_charge();
  collect_counts(context_, record_, closing, true,
                 [this, now_ms](const Round& round) {
                   const uint64_t before_bytes = exchanged_bytes(report_);
                   merge_counts(report_, round);
                   counted_ = true;
                   const bool cut_short = record_.state() != pb::JOB_COMMITTED;
                   // In a job that commits, that is work which lost to a repeat of it.
                   const bool had_losers = report_.races() > 0 || job_.disturbed;
                   const auto has_unsent = [](const pb::Counts& counts) { return counts.own().lost(); };
                   const bool moving =
                       std::ranges::any_of(round.answers, has_unsent) ||
                       ((cut_short || had_losers) && exchanged_bytes(report_) != before_bytes) ||
                       (cut_short && std::ranges::any_of(round.answers, &pb::Counts::busy));
                   const bool repeats = moving || (misses_a_node(context_, round) && recounts_left_-- > 0);
                   if ((repeats && context_.host.steady_ms() < last_count_ms_) || doubts_an_absence()) {
                     // Most jobs need only a second count, and among many nodes the first was pause enough.
                     next_count_ms_ = final_counts_ == 1 && !cut_short
                                          ? now_ms + (heartbeat_ms(1) / 2)
                                          : context_.host.steady_ms() + (heartbeat_ms(record_.nodes()) / 2);
                     return;
                   }
                   name_crashed();
                   name_unknown(context_, report_, round, record_);
                   finish_report();
                 },
                 {absent_.begin(), absent_.end()});
}

// The job's client has waited for this since the verdict.
void JobRun::finish_report() {
  constexpr int64_t kNotableMs = 250;
  const auto passed_ms = [&] { return context_.host.unix_ms() - record_.ended_unix_ms(); };
  const int64_t counted_ms = passed_ms();
  store_report(context_, report_, closing_charge());
  phase_ = Phase::kOver;
  if (record_.is_append() || passed_ms() < kNotableMs) return;
  context_.host.log("job_reported",
                    "{}: after its verdict, that was stored at {} ms, {} counts had ended at {}, and the "
                    "report was stored at {}",
                    job_name(record_.id()), verdict_stored_ms_, final_counts_, counted_ms, passed_ms());
}

void JobRun::describe_progress(pb::JobView& view) const {
  machine_.describe_progress(view);
  if (!planner_.waits_for_memory()) return;
  view.set_waiting_for("other jobs to end, since the leader's memory is full");
  view.set_phase("waiting: " + view.waiting_for());
}

}  // namespace prefixsort
