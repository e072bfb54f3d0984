#include "leader/planning/plan_check.h"

#include "exchange/planning/heavy_ranges.h"
#include "job/planning/sizing.h"
#include "protocol/timing.h"

namespace prefixsort {

PlanCheck::PlanCheck(RunningJob& job, std::optional<pb::SharedPlan> shared)
    : job_(job), shared_(std::move(shared)) {
  job.plan_is_early = true;
}

void PlanCheck::begin(const SourceSet& source_set) {
  if (prices_) return;
  prices_.emplace(source_set, job_.shape());
  *job_.report.mutable_input() = source_set.input;
  Ids late;
  std::ranges::set_difference(source_set.sources, to_ids(job_.report.early_plan().sampled_sources()),
                              std::back_inserter(late));
  const pb::TakeSample take = size_job(source_set, job_.shape(), job_.record.spec().optimize_cpu()).sampling;
  if (late.empty() || shared_) return sample(late, take);
  fetch_plan([=, this] { sample(late, take); });
}

// From an origin that it was made of. Such sources were nearly always sorted under the leader that made it.
void PlanCheck::fetch_plan(const std::function<void()>& then) {
  constexpr uint64_t kMostModelBytes = 512 << 10;
  Ids sources = to_ids(job_.report.early_plan().sampled_sources());
  std::erase_if(sources, [&](uint64_t source) {
    const NodeId origin = origin_of(source);
    return origin == job_.leader || !job_.world.up(origin) || job_.world.has_restarted(origin, job_.record);
  });
  if (sources.empty() || !job_.plan ||
      !job_.budget.can_stake(kMostModelBytes + job_.plan->splitters().size()))
    return then();
  pb::Request request;
  request.mutable_get_plan()->set_epoch(first_plan_epoch(epoch_of(sources.back())));
  job_.call(origin_of(sources.back()), request, silence_limit_ms(job_.nodes()),
            [=, this](const Reply& reply) {
              job_.budget.charge(reply.body.size() + PlanBudget::kTaskBytes);
              auto shared = reply.error ? pb::SharedPlan() : parse<pb::SharedPlan>(reply.body);
              if (!reply.error && job_.plan && shared.splitters() == job_.plan->splitters())
                shared_ = std::move(shared);
              then();
            });
}

void PlanCheck::sample(const Ids& late, pb::TakeSample take) {
  if (late.empty() || !shared_ || !job_.budget.can_stake(late.size() * take.max_bytes()))
    return void(late_.emplace());
  job_.budget.charge(late.size() * take.max_bytes());
  *take.mutable_sources() = to_id_set(late);
  take.clear_proof_ms();
  pb::Request request;
  *request.mutable_take_sample() = std::move(take);
  job_.call(job_.leader, request, 0, [this](const Reply& reply) {
    if (reply.error) job_.context.host.log("planning_degraded", "{}", reply.error->what());
    late_.emplace(reply.error ? "" : parse<pb::Sample>(reply.body).keys());
  });
}

// Takes longer pieces until the budget and the leader's memory have room for them.
bool PlanCheck::split(const KeyList& late) {
  MemoryBudget& memory = job_.context.memory;
  for (double most_means = 1; job_.plan && prices_ && shared_; most_means *= 2) {
    SplitPlan split =
        split_heavy_ranges(*job_.plan, job_.report.early_plan().sampled_weight(), late, most_means);
    if (split.heavy.empty()) break;
    const uint64_t ranges = split.plan.weights_size();
    const uint64_t plan_bytes = (split.plan.splitters().size() * prices_->splitter_copies()) +
                                (shared_->models().ByteSizeLong() * prices_->plan_copies());
    if (ranges > std::max<uint64_t>(memory.most_ranges(), 2 * job_.record.nodes()) ||
        !job_.budget.can_split(split.heavy, ranges - split.pieces.size(), plan_bytes))
      continue;
    job_.budget.charge(plan_bytes);
    job_.context.host.log("ranges_split", "job {}: late input has made {} ranges of {}",
                          job_name(job_.record.id()), ranges - split.pieces.size() + split.heavy.size(),
                          split.heavy.size());
    memory.reserve(job_.record.id(), memory.job_bytes(ranges));
    split.plan.set_least_epoch(first_plan_epoch(job_.epoch) + 1);
    *job_.plan = std::move(split.plan);
    job_.pieces = std::move(split.pieces);
    return true;
  }
  return false;
}

bool PlanCheck::advance() {
  if (!late_) return false;
  const uint64_t job = job_.record.id();
  const bool is_split = split(*late_);
  Records::Change change;
  if (is_split && job_.plan) change.put("plan", job, *job_.plan);
  // Before any owner is told that it may merge. The report now also has what each node has read.
  job_.report.clear_early_plan();
  job_.budget.charge(job_.report.ByteSizeLong() * (job_.keepers + 2));
  job_.context.records.write(change.put_report(job, job_.report), job_.charge());
  if (is_split && job_.plan && shared_) {
    shared_->set_splitters(job_.plan->splitters());
    job_.context.host.share_plan(job, job_.plan_epoch = job_.plan->least_epoch(),
                                 shared_->SerializeAsString());
  }
  job_.plan_is_early = false;
  return true;
}

}  // namespace prefixsort
