#include "leader/planning/planner.h"

#include <ranges>

#include "base/keyed_hash.h"
#include "job/planning/sifting.h"
#include "job/planning/update_plan.h"
#include "leader/jobs/fleeting.h"

namespace prefixsort {

constexpr unsigned kMostTries = 3;

Planner::Planner(RunningJob& job) : job_(job) {
  job.plan = job.context.records.get<pb::Plan>("plan", job.record.id());
  if (!job.plan) return;
  job.context.memory.reserve(job.record.id(), job.context.memory.job_bytes(job.plan->weights_size()));
  // The nodes may still have the last leader's text model, and then none need be trained and sent anew.
  const auto [held, shared] = job.context.host.held_plan(job.record.id());
  job.plan_epoch = held >= job.plan->least_epoch() ? held : 0;
  if (job.report.has_early_plan())
    check_.emplace(job, held != 0 ? std::optional(parse<pb::SharedPlan>(shared)) : std::nullopt);
}

ClusterShape Planner::shape() const {
  return {job_.record.nodes(), job_.keepers, job_.memory_bytes, job_.budget.spent_bytes()};
}

// Fewer and larger ranges cost only time. With under one a node, some nodes would own nothing.
uint64_t Planner::most_ranges() const {
  return std::max<uint64_t>(job_.record.nodes(), job_.context.memory.most_ranges());
}

void Planner::guess() {
  if (job_.base || !job_.budget.audited() || job_.files.sources.empty()) return;
  if (!job_.plan && !training_) {
    const auto& [source, metadata] = *job_.files.sources.begin();
    const auto request = guess_model(source, metadata, shape(), job_.record.spec().optimize_cpu());
    if (request && job_.world.up(origin_of(source))) train(*request);
  }
  if (job_.early_plan.empty() && (!training_ || training_->models))
    job_.early_plan = with_model().SerializeAsString();
}

pb::SharedPlan Planner::with_model() const {
  pb::SharedPlan shared;
  *shared.mutable_models() = training_ ? training_->models.value_or(pb::Models()) : pb::Models();
  shared.set_optimize_cpu(job_.record.spec().optimize_cpu());
  return shared;
}

void Planner::train(const pb::TrainModels& request) {
  pb::Request message;
  *message.mutable_train_models() = request;
  Training& training = training_.emplace(request);
  job_.early_plan.clear();
  job_.call(origin_of(request.source()), message, 0,
            training.scope.bind([this, &training](const Reply& reply) {
              if (reply.error) job_.context.host.log("planning_degraded", "{}", reply.error->what());
              training.failed = reply.error.has_value();
              training.models = reply.error ? pb::Models() : parse<pb::Models>(reply.body);
            }));
}

// Training may take as long as its node lives and its disk answers. After that, another origin has a go.
void Planner::watch_training() {
  if (!training_) return;
  pb::TrainModels request = training_->request;
  const NodeId trainer = origin_of(request.source());
  if (!training_->models && job_.world.nodes[trainer].disk_hangs) {
    training_->scope.end();
    training_->models.emplace();
    training_->failed = true;
  }
  if (!training_->failed || failed_trainings_ >= kMostTries || job_.plan_epoch != 0 ||
      (draft_ && draft_->plan) || request.max_bytes() == 0)
    return;
  const auto sources = job_.files.sources | std::views::keys;
  const auto other = std::ranges::find_if(sources, [&](uint64_t source) {
    const NodeId origin = origin_of(source);
    return origin != trainer && job_.world.up(origin) && !job_.world.nodes[origin].disk_hangs &&
           job_.files.sources.at(source).front_coded_bytes() > 0;
  });
  if (++failed_trainings_ >= kMostTries || other == sources.end()) return;
  job_.budget.charge(request.max_bytes());
  request.set_source(*other);
  train(request);
}

void Planner::begin(const SourceSet& source_set) {
  if (check_) return check_->begin(source_set);
  if (draft_ || (is_ordered_ && !source_set.is_complete())) return;
  Draft& draft = draft_.emplace(source_set, job_.may_use_base());
  job_.report.set_sorted_ms(job_.age_ms());
  *job_.report.mutable_input() = source_set.input;
  if (const auto removed_bytes = most_removed_bytes(job_); job_.base && job_.extends_base() && removed_bytes)
    draft.source_set.prefix_credit += prefixes_left(*job_.base, *removed_bytes);
  draft.source_set.prefix_credit += job_.record.base_credit();
  draft.listed_credit = source_set.prefix_credit;
  size_and_train(draft);
  draft.sampling = !job_.plan && !source_set.sources.empty() && (draft.sizing.ranges > 1 || job_.base);
  if (!job_.plan &&
      FewKeys::suit(job_, source_set, bytes_for_ranges(draft.source_set, shape(), draft.sizing))) {
    draft.few_keys.emplace(job_, source_set);
    draft.sampling = false;
  }
  if (!draft.sampling) return;
  pb::Request request;
  *request.mutable_take_sample() = draft.sizing.sampling;
  request.mutable_take_sample()->set_hop_ms(draft.sizing.sampling.hop_ms() << (2 * failed_samples_));
  job_.call(job_.leader, request, 0, [this, &draft](const Reply& reply) { take_sample(draft, reply); });
}

void Planner::size_and_train(Draft& draft) {
  draft.sizing = size_job(draft.source_set, shape(), job_.record.spec().optimize_cpu());
  pb::TrainModels& training = draft.sizing.training;
  if (draft.with_base && job_.base) {
    // The base's ranges come first, since the job can do without a model but not without them.
    ClusterShape left = shape();
    if (!job_.extends_base()) left.spent_bytes += plan_cost_bytes(draft.source_set, left, job_.base->plan());
    training = size_change_model(draft.source_set, left, has_only_changes(job_, draft.source_set));
    // Writers would wait for a model of a group's own, and its small deltas are soon merged without it.
    constexpr uint64_t kLeastBytesForModel = 8 << 20;
    if (is_fleeting(job_.record) && draft.source_set.front_coded_bytes < kLeastBytesForModel)
      training.set_max_bytes(0);
  }
  if (training_) {
    if (!training_->failed && serves_as(training_->request, training, draft.source_set)) return;
    // A wrong guess leaves less for the plan.
    job_.budget.charge(training_->request.max_bytes());
    training_.reset();
    return size_and_train(draft);
  }
  if (!draft.source_set.sources.empty() && (training.max_bytes() > 0 || training.wants_whole_keys()))
    train(training);
}

void Planner::take_sample(Draft& draft, const Reply& reply) {
  draft.sampling = false;
  if (reply.error) job_.context.host.log("planning_degraded", "{}", reply.error->what());
  const pb::Sample sample = reply.error ? pb::Sample() : parse<pb::Sample>(reply.body);
  is_ordered_ = sample.skew() >= kLeastOrderedSkew;
  // If the input is in order, the keys of the sources that are missing would all fall into one range.
  const bool lacks_some = is_ordered_ && !draft.source_set.is_complete();
  if (lacks_some || (sample.sources() < draft.source_set.sources.size() && ++failed_samples_ < kMostTries &&
                     can_sample_again(draft.source_set, shape(), draft.sizing))) {
    job_.budget.charge(draft.sizing.sampling.max_bytes() * draft.source_set.sources.size());
    return draft_.reset();
  }
  draft.sample = KeyList(sample.keys());
  draft.skew = sample.skew();
  if (job_.record.listed_bytes() == 0)
    draft.source_set.prefix_credit +=
        sample.prefix_credit() - std::min(sample.prefix_credit(), draft.listed_credit);
  // A job that cannot pay to find out what is new is too small to gain.
  const uint64_t free_bytes = bytes_for_ranges(draft.source_set, shape(), draft.sizing);
  if (job_.base && !has_only_changes(job_, draft.source_set) && free_bytes >= 2 * BaseProbe::kLeastBytes)
    draft.probe.emplace(job_, *job_.base, draft.source_set, draft.sample,
                        std::max(BaseProbe::kLeastBytes, free_bytes / 8));
}

bool Planner::advance() {
  if (homes_) homes_->begin();
  if (check_ && check_->advance()) {
    check_.reset();
    return true;
  }
  watch_training();
  if (!draft_) guess();
  if (!draft_ || draft_->sampling || (draft_->probe && !draft_->probe->done())) return false;
  Draft& draft = *draft_;
  if (draft.few_keys && !draft.few_keys->done()) return false;
  while (!job_.plan && !draft.plan && draft.with_base && job_.base) {
    if (draft.proof && !draft.proof->done()) return false;
    try_base(draft, *job_.base);
  }
  const std::optional<pb::Models> models = training_ ? training_->models : pb::Models();
  if (!models) return false;
  // The ranges get what it leaves over.
  draft.sizing.training.set_max_bytes(models->key_model().size());
  if (!job_.plan) store(draft);
  if (!job_.plan) return false;

  pb::SharedPlan shared = with_model();
  shared.set_splitters(job_.plan->splitters());
  if (job_.plan->uses_base() || keeps_hashes_for(job_.record) != 0)
    shared.set_secret(KeyedHash::new_secret());
  job_.budget.charge(planning_bytes(draft.source_set, shape(), draft.sizing, *job_.plan));
  if (job_.plan->joins_base() && job_.base)
    job_.budget.charge(joined_names_bytes(*job_.base, *job_.plan, job_.record.nodes()));
  job_.plan_epoch = first_plan_epoch(job_.epoch);
  job_.context.host.share_plan(job_.record.id(), job_.plan_epoch, shared.SerializeAsString());
  if (is_ordered_ && job_.follows_sources() && draft.source_set.is_complete())
    homes_.emplace(job_, draft.source_set, *job_.plan);
  if (job_.report.has_early_plan()) check_.emplace(job_, std::move(shared));
  draft_.reset();
  job_.report.set_planned_ms(job_.age_ms());
  return true;
}

// If that does not serve, the job becomes a first night. One that has only keys to add cannot.
void Planner::try_base(Draft& draft, const Base& base) {
  if (draft.few_keys) draft.sample = draft.few_keys->keys();
  Night night{base,         draft.source_set, draft.sample, has_only_changes(job_, draft.source_set),
              std::nullopt, most_ranges()};
  if (draft.probe) {
    night.new_share = draft.probe->new_share();
    job_.context.host.log("base_probed", "the base has about {:.0f}% of the keys",
                          100 * (1 - *night.new_share));
  }
  if (draft.proof) night.base_credits = draft.proof->credits();
  night.may_join = draft.proof && draft.sizing.training.max_bytes() == 0;
  const RemovedKeys* removed =
      draft.few_keys && draft.few_keys->has_all() ? &draft.few_keys->removed() : nullptr;
  if (job_.extends_base() && !draft.proof && (removed != nullptr || !job_.removes_from_base())) {
    if (auto gaps = plan_gaps(night, removed, job_.record, shape(), draft.sizing)) {
      job_.budget.charge(gaps->manifest_bytes);
      draft.plan = std::move(gaps->plan);
      return;
    }
  }
  Update update = plan_update(night, shape(), draft.sizing);
  draft.plan = std::move(update.plan);
  if (draft.plan) return;
  if (update.wanted_bytes > 0) return find_funds(draft, base, update.wanted_bytes);
  job_.report.set_base_unused(update.why_not);
  job_.context.host.log("base_unused", "job {}: {}", job_name(job_.record.id()), update.why_not);
  draft.with_base = false;
  size_and_train(draft);
}

// Joining the base's ranges rewrites the table, so all else comes first.
void Planner::find_funds(Draft& draft, const Base& base, uint64_t wanted_bytes) {
  if (!draft.proof) {
    draft.proof.emplace(job_, base, wanted_bytes);
    return;
  }
  if (training_) job_.budget.charge(training_->request.max_bytes());
  training_.reset();
  draft.sizing.training.set_max_bytes(0);
}

// Before any range starts, so every segment on any disk belongs to this plan. It may have to wait for memory.
void Planner::store(Draft& draft) {
  MemoryBudget& memory = job_.context.memory;
  draft.sizing.ranges = std::min(draft.sizing.ranges, most_ranges());
  if (!draft.plan) {
    draft.plan = job_.context.host.planner(draft.source_set, shape(), draft.sizing, draft.sample);
    if (draft.source_set.is_open) draft.plan->set_stray(stray_of(draft.source_set, *draft.plan, draft.skew));
  }
  const uint64_t bytes = memory.job_bytes(draft.plan->weights_size());
  if (!memory.admits(job_.record.spec(), bytes)) return;
  const uint64_t job = job_.record.id();
  if (!draft.source_set.is_complete()) {
    *job_.report.mutable_early_plan()->mutable_sampled_sources() = draft.source_set.set;
    job_.report.mutable_early_plan()->set_sampled_weight(draft.sample.total_count());
  }
  // A later leader cannot learn from a node that is lost what it has read.
  Records::Change change;
  change.put("plan", job, *draft.plan).put_report(job, job_.report);
  if (stores_base_with_plan(job_.record.spec())) change.put_job(job_.context.records.job(job));
  if (!is_fleeting(job_.record)) job_.context.records.write(change, job_.charge());
  memory.reserve(job, bytes);
  job_.plan = std::move(draft.plan);
}

}  // namespace prefixsort
