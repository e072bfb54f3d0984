#include "leader/job_run.h"

#include "base/keyed_hash.h"
#include "base/usage.h"
#include "job/listed_keys.h"
#include "job/matches.h"
#include "job/tally.h"
#include "job/update_plan.h"
#include "job/versions.h"
#include "leader/base_probe.h"
#include "leader/counting.h"
#include "protocol/names.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// A key that shares under two bytes with the one before it earns the planner nothing, and the base's slices
// may run into debt as a source's do.
constexpr uint64_t kBaseDebtBytes = 512 << 10;

std::optional<Base> base_of(LeaderContext& context, TableManager& tables, const pb::JobRecord& record) {
  if (record.base_job() == 0) return std::nullopt;
  const StoredVersion& version = tables.repairer(record.base_job()).subject();
  const auto report =
      context.records.get<pb::Report>("report", record.base_job()).value_or(version.record.summary());
  // Its D counted the repeats that -u then dropped, and those whole.
  const uint64_t lost_bytes =
      kBaseDebtBytes + (2 * (report.input().totals().bytes() - report.kept().bytes()));
  uint64_t copy_bytes = 0;
  for (int range = 0; range < version.manifest.ranges_size(); ++range) {
    if (const std::vector<NodeId>& holders = version.holders(range); !holders.empty())
      copy_bytes += context.registry.file_index().bytes_of_copy(holders.back(), version.segment(range));
  }
  return Base{version, context.records.get<pb::Plan>("plan", record.base_job()).value_or(pb::Plan()),
              report.prefix_sum() - std::min(report.prefix_sum(), lost_bytes), copy_bytes};
}

pb::MirrorState mirror_state_at_commit(const pb::JobRecord& record) {
  const pb::JobSpec& spec = record.spec();
  if (spec.mirror() == pb::MIRROR_BEFORE_COMMIT || record.base_job() != 0) return pb::MIRROR_STATE_DONE;
  return spec.mirror() == pb::MIRROR_NEVER ? pb::MIRROR_STATE_OFF : pb::MIRROR_STATE_RUNNING;
}

JobSetting setting_for(LeaderContext& context, TableManager& tables, const pb::JobRecord& record,
                       const pb::JobInput& input, bool inherited) {
  const auto& cluster = context.host.cluster;
  FileIndex& file_index = context.registry.file_index();
  const unsigned slots = range_slots(cluster->memory_bytes, cluster->threads, cluster->nodes.size());
  const pb::Report earlier = context.records.get<pb::Report>("report", record.id()).value_or(pb::Report());
  std::vector<LoadedInput> loads;
  for (const uint64_t load : context.records.loads_of(record)) {
    if (const auto dataset = context.records.get<pb::Dataset>("chunks", load))
      loads.push_back({load, *dataset, &file_index.of_job(load)});
  }
  return {.record = record,
          .loads = std::move(loads),
          .epoch = context.records.term().epoch(),
          .range_slots =
              record.spec().optimize_cpu() ? std::min(slots, fast_range_slots(cluster->threads)) : slots,
          .world = context.registry.world(),
          .files = file_index.of_job(record.id()),
          .memory_bytes = cluster->memory_bytes,
          .leader = context.host.self,
          .keepers = cluster->keepers.size(),
          .submitted_ms = context.host.steady_ms() - (context.host.unix_ms() - record.submitted_unix_ms()),
          .inherited = inherited,
          .crashed = {earlier.crashed().begin(), earlier.crashed().end()},
          .input = input,
          .base = base_of(context, tables, record)};
}

}  // namespace

JobRun::JobRun(LeaderContext& context, TableManager& tables, const pb::JobRecord& record, bool inherited)
    : context_(context),
      tables_(tables),
      record_(record),
      survey_(context, tables, record_, inherited),
      machine_(setting_for(context, tables, record, survey_.input(), inherited)),
      plan_(context.records.get<pb::Plan>("plan", record.id())),
      cpu_at_start_ms_(thread_cpu_ms()) {
  if (plan_) machine_.set_plan(*plan_);
  if (plan_) context.memory.reserve(record.id(), context.memory.job_bytes(plan_->weights_size()));
  // The nodes still have the last leader's text models, so none need be trained and sent anew.
  if (const uint64_t epoch = context.host.held_plan_epoch(record.id()); plan_ && epoch != 0)
    machine_.plan_is_shared(epoch);
  context.registry.set_payer(record.id(), [this](uint64_t bytes) { return machine_.pay(bytes); });
}

int64_t JobRun::age_ms() const { return context_.host.unix_ms() - record_.submitted_unix_ms(); }

ClusterShape JobRun::shape() const {
  const auto& cluster = context_.host.cluster;
  return {record_.nodes(), cluster->keepers.size(), cluster->memory_bytes, machine_.budget().spent_bytes()};
}

// Returns false if the job has failed.
bool JobRun::advance_input(int64_t now_ms) {
  try {
    check_guards(std::nullopt);
  } catch (const Error& error) {
    end(pb::JOB_FAILED, error.what(), {});
    return false;
  }
  const InputSurvey::Hooks hooks{[this](uint64_t bytes) { return machine_.pay(bytes); },
                                 [this](uint64_t bytes) { machine_.charge(bytes); }, shared_from_this()};
  if (survey_.advance(now_ms, hooks)) machine_.set_input(survey_.input());
  if (!survey_.failure().empty()) end(pb::JOB_FAILED, survey_.failure(), {});
  return survey_.failure().empty();
}

void JobRun::advance(int64_t now_ms) {
  if (phase_ >= Phase::kReporting) return count_finally(now_ms);
  if (!advance_input(now_ms)) return;
  if (waits_for_memory()) finish_planning();
  if (phase_ >= Phase::kReporting) return;
  askers_.remove_if([&](const Asker& asker) {
    if (asker.call->from.node != context_.host.self && asker.call->connection.expired()) return true;
    const bool paid = machine_.extend(asker.request.attempt(), asker.request.bytes());
    if (paid) asker.call->answer({});
    return paid;
  });
  std::vector<NodeCommand> commands = machine_.advance(now_ms);
  record_crashes();
  for (NodeCommand& command : commands) {
    if (record_.listed_bytes() != 0 && command.request.has_run_range())
      add_listed_keys(*command.request.mutable_run_range());
    const auto returned = [self = shared_from_this(), task = command.task] {
      if (self->phase_ < Phase::kReporting) self->machine_.task_returned(task);
    };
    context_.registry.run(record_.id(), std::move(command), returned,
                          [self = shared_from_this()](const Outcome& outcome) {
                            if (outcome.error && outcome.error->fault() != Fault::kCancelled)
                              self->context_.host.log("task_failed", "{}", outcome.error->what());
                            if (self->phase_ < Phase::kReporting)
                              self->machine_.task_settled(outcome, self->context_.host.steady_ms());
                          });
  }
  const auto& scheduler = machine_.scheduler();
  if (!machine_.failure().empty()) {
    end(pb::JOB_FAILED, machine_.failure(), {});
  } else if (const auto& source_set = machine_.source_set();
             source_set && machine_.wants_plan() && !planning_) {
    start_planning(*source_set);
  } else if (!plan_ && !planning_ && machine_.budget().audited()) {
    if (record_.base_job() == 0) training_.guess(shape(), resume_planning());
  } else if (phase_ == Phase::kConfirmed) {
    phase_ = Phase::kRunning;
    if (scheduler && machine_.can_commit()) commit(*scheduler);
  } else if (phase_ == Phase::kRunning && machine_.can_commit()) {
    confirm();
  }
}

void JobRun::add_listed_keys(pb::RunRange& run) const {
  const auto& scheduler = machine_.scheduler();
  invariant(scheduler.has_value(), "only the scheduler starts ranges");
  *run.mutable_listed() = place_removals(chunks_, machine_.setting().files, context_.registry.world(),
                                         Bounds::of_range(scheduler->splitters(), run.range()));
}

void JobRun::ask_funds(const pb::AskFunds& request, std::shared_ptr<Incoming> call) {
  if (phase_ >= Phase::kReporting) fail(Fault::kCancelled, "the job has ended");
  askers_.remove_if([&](const Asker& asker) { return asker.request.attempt() == request.attempt(); });
  askers_.push_back({request, std::move(call)});
}

// Before the bound is passed, since a later leader could not tell that a node had been silent for so long.
void JobRun::record_crashes() {
  if (!report_.crashed().empty()) return;
  const std::set<NodeId> crashed = machine_.crashed(false);
  if (crashed.empty()) return;
  report_.mutable_crashed()->Assign(crashed.begin(), crashed.end());
  context_.records.write(Records::Change().put_report(record_.id(), report_), charge());
}

ModelTraining::Answered JobRun::resume_planning() {
  return [self = shared_from_this()] { self->finish_planning(); };
}

// A failed call costs only balance or bytes, so the plan is made from whatever comes back.
void JobRun::start_planning(const SourceSet& source_set) {
  report_.set_sorted_ms(age_ms());
  *report_.mutable_input() = source_set.input;
  const bool optimize_cpu = record_.spec().optimize_cpu();
  const JobSetting& job = machine_.setting();
  Planning& planning = planning_.emplace(source_set);
  planning.with_base = job.may_use_base;
  if (job.base && job.extends_base() && !job.removes_from_base())
    planning.source_set.prefix_credit += job.base->prefix_sum;
  planning.source_set.prefix_credit += record_.base_credit();
  size_and_train();
  planning.sampling = !plan_ && (planning.sizing.ranges > 1 || (job.base && !source_set.sources.empty()));
  if (planning.sampling) {
    pb::Request request;
    *request.mutable_take_sample() = planning.sizing.sampling;
    request.mutable_take_sample()->set_optimize_cpu(optimize_cpu);
    context_.registry.call(context_.host.self, request, charge(), 0,
                           [self = shared_from_this()](const Reply& reply) { self->take_sample(reply); });
  }
  finish_planning();
}

void JobRun::size_and_train() {
  Planning& planning = *planning_;
  const SourceSet& source_set = planning.source_set;
  const bool optimize_cpu = record_.spec().optimize_cpu();
  const auto wanted = [&] {
    planning.sizing = size_job(source_set, shape(), optimize_cpu);
    if (!planning.with_base) return model_request(source_set, planning.sizing);
    // The base's ranges come first, since the job can do without a model but not without them.
    const JobSetting& job = machine_.setting();
    ClusterShape left = shape();
    if (job.base && !job.extends_base())
      left.spent_bytes += plan_cost_bytes(source_set, left, job.base->plan);
    auto request = change_model_request(source_set, left, job.extends_base());
    planning.sizing.model_bytes = request ? request->command.max_bytes() : 0;
    return request;
  };
  machine_.charge(training_.check_guess(source_set, wanted()));
  planning.trained_early = training_.has_guess();
  training_.complete(wanted(), resume_planning());
}

void JobRun::take_sample(const Reply& reply) {
  if (reply.error) {
    context_.host.log("planning_degraded", "{}", reply.error->what());
  } else {
    const auto sample = parse<pb::Sample>(reply.body);
    planning_->sample = KeyList(sample.keys());
    if (record_.listed_bytes() == 0) planning_->source_set.prefix_credit += sample.added_credit();
  }
  const JobSetting& job = machine_.setting();
  if (phase_ >= Phase::kReporting) return;
  // A job that cannot pay to find out is too small to gain.
  const uint64_t free_bytes = bytes_for_ranges(planning_->source_set, shape(), planning_->sizing);
  if (!job.base || job.extends_base() || free_bytes < 2 * kProbeBytes) {
    planning_->sampling = false;
    return finish_planning();
  }

  probe_base(context_, record_.id(), *job.base, planning_->source_set, planning_->sample,
             std::max(kProbeBytes, free_bytes / 8),
             [self = shared_from_this()](double found, uint64_t cost_bytes) {
               self->machine_.charge(cost_bytes);
               self->context_.host.log("base_probed", "the base has about {:.0f}% of the keys", 100 * found);
               self->planning_->new_share = 1 - found;
               self->planning_->sampling = false;
               self->finish_planning();
             });
}

// Fewer and larger ranges cost only time. With under one a node, some nodes would own nothing.
uint64_t JobRun::most_ranges() const {
  return std::max<uint64_t>(record_.nodes(), context_.memory.most_ranges());
}

// Tries the base, and otherwise turns the job into a first night.
void JobRun::choose_plan() {
  const JobSetting& job = machine_.setting();
  Planning& planning = *planning_;
  if (!job.base) return;
  const Night night{*job.base,          planning.source_set, planning.sample,
                    job.extends_base(), planning.new_share,  most_ranges()};
  const Update update = plan_update(night, shape(), planning.sizing);
  planning.update = update.plan;
  if (planning.update) return;
  report_.set_base_unused(update.why_not);
  context_.host.log("base_unused", "job {}: {}", job_name(record_.id()), report_.base_unused());
  planning.with_base = false;
  size_and_train();
}

// Before any range starts, so every segment on any disk belongs to this plan.
void JobRun::store_plan() {
  MemoryBudget& memory = context_.memory;
  Planning& planning = *planning_;
  if (!planning.made) {
    planning.sizing.ranges = std::min(planning.sizing.ranges, most_ranges());
    planning.made = planning.update ? *planning.update
                                    : context_.host.planner(planning.source_set, shape(), planning.sizing,
                                                            planning.sample);
  }
  const uint64_t bytes = memory.job_bytes(planning.made->weights_size());
  if (!memory.fits(bytes)) return end(pb::JOB_FAILED, memory.describe_lack(bytes), {});
  if (!memory.fits_now(bytes)) return;
  memory.reserve(record_.id(), bytes);
  plan_ = std::exchange(planning.made, std::nullopt);
  report_.set_etcd_bytes(
      context_.records.write(Records::Change().put("plan", record_.id(), *plan_), charge()));
  machine_.set_plan(*plan_);
}

void JobRun::finish_planning() {
  if (!planning_ || planning_->sampling || phase_ >= Phase::kReporting) return;
  if (!plan_ && planning_->with_base && !planning_->update) choose_plan();
  std::optional<pb::Models> models = training_.models();
  // Ranges get what the models leave over, but a job that could pay for a guess need not wait for that.
  if (models && !planning_->trained_early) planning_->sizing.model_bytes = models->text_model().size();
  if (!plan_ && (models || planning_->trained_early)) store_plan();
  if (!models || !plan_) return;
  pb::SharedPlan shared;
  *shared.mutable_models() = std::move(*models);
  shared.set_splitters(plan_->splitters());
  if (uses_base()) shared.set_secret(KeyedHash::new_secret());
  shared.set_optimize_cpu(record_.spec().optimize_cpu());
  machine_.charge(planning_bytes(planning_->source_set, shape(), planning_->sizing, *plan_));
  planning_.reset();
  context_.host.share_plan(record_.id(), context_.records.term().epoch(), shared.SerializeAsString());
  machine_.plan_is_shared(context_.records.term().epoch());
  report_.set_planned_ms(age_ms());
  advance(context_.host.steady_ms());
}

// Heartbeats would miss a node that died in the last seconds, so each one vouches for its files anew.
void JobRun::confirm() {
  phase_ = Phase::kConfirming;
  const auto confirmed = [self = shared_from_this(), left = std::make_shared<int>(2)] {
    if (--*left > 0 || self->phase_ != Phase::kConfirming) return;
    self->phase_ = Phase::kConfirmed;
    self->advance(self->context_.host.steady_ms());
  };
  file_list_.collect(machine_.sources(), [this](uint64_t bytes) { return machine_.pay(bytes); }, confirmed);
  collect_counts(context_, record_, charge(), false,
                 [self = shared_from_this(), confirmed](const auto& round) {
                   merge_counts(self->report_, round);
                   self->context_.registry.refresh(self->context_.registry.nodes_in_doubt(round),
                                                   self->charge(), confirmed);
                 });
}

// `keys` are those of the result, once they are known.
void JobRun::check_guards(std::optional<uint64_t> keys) {
  const pb::JobSpec& spec = record_.spec();
  const pb::Table table = context_.records.table_or_empty(spec.table());
  check_expectations(table, spec);
  if (spec.merge() && current_version(table).job() != record_.base_job())
    fail(Fault::kConflict, "table {} was rolled back while the merge ran; merge again", spec.table());
  if (keys) check_shrinkage(spec, tables_.keys_of(table), *keys);
}

void JobRun::note_inputs() {
  const auto& sources = context_.registry.file_index().of_job(record_.id()).sources;
  std::map<NodeId, pb::Report::NodeInput> inputs;
  for (const uint64_t source : machine_.sources()) {
    const auto found = sources.find(source);
    if (found == sources.end()) continue;
    const pb::InputSummary& read = found->second.input();
    pb::Report::NodeInput& input = inputs[origin_of(source)];
    input.set_files(input.files() + found->second.files());
    input.set_bytes(input.bytes() + read.totals().bytes() + read.header_bytes() + read.removed_bytes());
  }
  for (const pb::FileListing& listing : survey_.input().listings()) {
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
  const auto files =
      survey_.input().reuses_files() ? tables_.reusable_files(base.id(), record_.spec()) : std::nullopt;
  if (!files) return;
  report_.set_files_reused(survey_.input().known_loads().empty() ? count_files(*files) : 0);
  for (const uint64_t load : survey_.input().known_loads()) {
    const auto listed = context_.records.get<pb::InputFiles>("files", load);
    report_.set_files_reused(report_.files_reused() + (listed ? count_files(*listed) : 1));
  }
  *report_.mutable_input() = with_dropped_lines(report_.input(), files->input());
}

void JobRun::commit(const Scheduler& scheduler) {
  const JobSetting& job = machine_.setting();
  const Ids winners = scheduler.winners();
  invariant(std::ranges::count(winners, 0) == 0, "every range is safe at the commit");
  TallyBase base;
  if (job.base && uses_base())
    base = {job.base->version.totals(), job.extends_base(), scheduler.shared_segments()};
  MatchCount matches(chunks_, job.files, machine_.sources(), winners);
  const auto base_files =
      job.extends_base() ? tables_.reusable_files(record_.base_job(), record_.spec()) : std::nullopt;
  if (base_files && !record_.spec().merge()) matches.add_reused(*base_files);
  Tally result;
  try {
    matches.check();
    result = tally(job.files, winners, scheduler.splitters(), base);
    report_.set_prefix_sum(result.report.prefix_sum());
    check_guards(result.report.kept().keys());
  } catch (const Error& error) {
    end(pb::JOB_FAILED, error.what(), {});
    return;
  }
  report_.clear_input();
  report_.MergeFrom(result.report);
  report_.set_races(scheduler.races());
  matches.describe(report_);
  if (base_files && record_.spec().merge()) matches.add_reused(*base_files);
  Records::Change change;
  change.put("manifest", record_.id(), result.manifest);
  if (job.base && uses_base()) {
    note_base(job.base->version.record);
    report_.set_files_unused(file_list_.why_unused());
  } else {
    if (record_.base_job() == 0) report_.set_base_unused(why_no_base());
    record_.clear_base_job();
  }
  if (auto files = file_list_.finish(job.files.attempts.at(winners.front()).metadata.input(), report_)) {
    if (!files->removals_digest().empty()) *files->mutable_matches() = matches.sum();
    change.put("files", record_.id(), *files);
  }
  record_.set_version(
      tables_.add_version(record_.spec(), record_.id(), mirror_state_at_commit(record_), change));
  end(pb::JOB_COMMITTED, "", std::move(change));
}

void JobRun::cancel() {
  if (phase_ < Phase::kReporting) end(pb::JOB_CANCELLED, "the job was cancelled", {});
}

void JobRun::end(pb::JobState state, const std::string& error, Records::Change change) {
  invariant(phase_ < Phase::kReporting, "a job has one verdict");
  phase_ = Phase::kReporting;
  record_.set_state(state);
  record_.set_error(error);
  record_.set_ended_unix_ms(context_.host.unix_ms());
  note_inputs();
  if (const auto& scheduler = machine_.scheduler()) report_.set_ranges_kept(scheduler->kept_ranges());
  absent_ = machine_.crashed(true);
  name_crashed();
  context_.registry.set_payer(record_.id(), nullptr);
  askers_.clear();
  report_.set_coordinator_cpu_ms(thread_cpu_ms() - cpu_at_start_ms_);
  change.put_job(record_).put_report(record_.id(), report_);
  report_.set_etcd_bytes(report_.etcd_bytes() + context_.records.write(change, charge()));
  context_.host.log("job_ended", "{} {}", job_name(record_.id()), error.empty() ? "is committed" : error);
  next_count_ms_ = context_.host.steady_ms();
  last_count_ms_ = next_count_ms_ + (2 * silence_limit_ms(record_.nodes()));
  count_finally(next_count_ms_);
}

// A node that is down at the verdict may only have had its connections broken. It counts as absent only if
// it also stays silent for the whole limit, so the report waits for that or for its return.
bool JobRun::doubts_an_absence() const {
  const Liveness& liveness = context_.registry.liveness();
  const bool is_early = context_.host.steady_ms() < last_count_ms_;
  return std::ranges::any_of(absent_, [&](NodeId node) {
    return !context_.registry.world().up(node) && !liveness.silent(node) &&
           (is_early || liveness.overdue(node));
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
// moment, so the nodes are asked until their counts stand still.
void JobRun::count_finally(int64_t now_ms) {
  if (now_ms < next_count_ms_ || (counted_ && doubts_an_absence())) return;
  next_count_ms_ = INT64_MAX;
  const Charge closing{record_.id(), Counter::kSort, true};
  collect_counts(
      context_, record_, closing, true,
      [self = shared_from_this(), closing](const auto& round) {
        const uint64_t before_bytes = exchanged_bytes(self->report_);
        merge_counts(self->report_, round);
        self->counted_ = true;
        const bool cut_short = self->record_.state() != pb::JOB_COMMITTED;
        const bool moving = cut_short && (exchanged_bytes(self->report_) != before_bytes ||
                                          std::ranges::any_of(round, &pb::Counts::busy));
        if ((moving && self->context_.host.steady_ms() < self->last_count_ms_) || self->doubts_an_absence()) {
          self->next_count_ms_ = self->context_.host.steady_ms() + (heartbeat_ms(self->record_.nodes()) / 2);
          return;
        }
        self->name_crashed();
        name_unknown(self->context_, self->report_, round, self->record_);
        store_report(self->context_, self->report_, closing);
        self->phase_ = Phase::kOver;
      },
      {absent_.begin(), absent_.end()});
}

bool JobRun::waiting() const { return machine_.waiting(); }

void JobRun::describe_progress(pb::JobView& view) const {
  machine_.describe_progress(view);
  if (!waits_for_memory()) return;
  view.set_waiting_for("other jobs to end, since the leader's memory is full");
  view.set_phase("waiting: " + view.waiting_for());
}

}  // namespace prefixsort
