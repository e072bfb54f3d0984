// Keeps the open attempts in step with the job's sources. A first night's attempts *follow* them: they begin
// with the sources that are ready, and keep their other slices if one is replaced. See
// journal/planning-early.md.

#include <algorithm>
#include <numeric>

#include "exchange/packets.h"
#include "job/scheduling/scheduler.h"
#include "protocol/timing.h"

namespace prefixsort {

// Nothing is merged before then, so no segment has a number that a split would change.
bool Scheduler::is_final(const SourceSet& source_set) const {
  return source_set.is_complete() && !job_.plan_is_early;
}

bool Scheduler::needs_source_set() const {
  return has_pending() || (job_.follows_sources() && std::ranges::any_of(load_, std::identity()));
}

// Such attempts must be told more, may have to be given up, and take room that another job could use.
bool Scheduler::may_begin_without_all() const {
  return priced_ && !priced_->sources.empty() && job_.awaited.empty() &&
         !(job_.input_is_away && job_.world.running_jobs > 1) &&
         job_.budget.can_spare(PlanBudget::kTaskBytes * load_.size());
}

void Scheduler::set_sources(const SourceSet& source_set) {
  const bool is_same =
      priced_ && priced_->sources == source_set.sources && priced_->missing == source_set.missing;
  const bool has_same_credit = is_same && priced_->credit == source_set.prefix_credit;
  if (!is_same) set_mark_ = checksum(source_set.set.SerializeAsString());
  // It is never 0, which stands for an unknown set.
  const uint64_t mark =
      checksum(to_id_set(source_set.spare).SerializeAsString(), set_mark_ + (is_final(source_set) ? 1 : 0)) |
      1;
  has_news_ |= std::exchange(sources_mark_, mark) != mark;
  if (has_same_credit) return;
  priced_ = {source_set.sources, source_set.missing, source_set.prefix_credit};
  if (!is_same) coverage_ = Coverage(source_set, splitters_);
  if (!is_same && plan_.stray() > 0) order_ranges();
  std::vector<uint32_t> slices(ranges_.size());
  for (uint32_t number = 0; number < slices.size(); ++number) {
    if (ranges_[number].is_gap) continue;
    const std::optional<Base::Overlap>& base = ranges_[number].base;
    slices[number] =
        coverage_.slices(number) + (base && job_.extends_base() ? base->most_slices(job_.nodes()) : 0);
  }
  SourceSet priced = source_set;
  if (plan_.joins_base()) priced.base_keys = base_keys_;
  job_.budget.set_sources(priced, job_.shape(), slices);
  if (!paid_slices_ || job_.budget.surplus_bytes() >= 0) paid_slices_ = coverage_.slices();
}

// A final set is told at once. Others only add to what the links can do meanwhile, so they wait their turn.
void Scheduler::tell_owners(const SourceSet& source_set) {
  const bool is_due = job_.now_ms() >= next_news_ms_ && !job_.expects_return && may_begin_without_all();
  if (!has_news_ || !(is_final(source_set) || is_due)) return;
  // Open attempts have the framing of their slices set aside, so they get no more than that was paid for.
  const bool is_paid = coverage_.slices() <= paid_slices_ || job_.budget.surplus_bytes() >= 0;
  std::map<NodeId, pb::SetSources> news;
  for (Work& work : work_) {
    if (!work.follows || work.called_off || work.sources_mark == sources_mark_) continue;
    work.starved = !is_paid;
    job_.short_of_bytes |= !is_paid;
    if (!is_paid) continue;
    work.sources_mark = sources_mark_;
    news[work.node];
  }
  has_news_ = !is_paid;
  if (news.empty()) return;
  next_news_ms_ = job_.now_ms() + (4 * survey_ms(load_.size()));
  for (const Work& work : work_) {
    if (work.follows && coverage_.has_few(work.range) && news.contains(work.node))
      (*news[work.node].mutable_few())[work.range] = coverage_.sources_to_ask(work.range);
  }
  const uint64_t version = attempt_id(job_.epoch, ++last_attempt_);
  for (auto& [owner, told] : news) {
    told.set_version(version);
    *told.mutable_source_set() = source_set.set;
    if (is_final(source_set)) *told.mutable_input() = source_set.input;
    if (!source_set.spare.empty()) *told.mutable_spare() = to_id_set(source_set.spare);
    told.set_plan_epoch(plan_.least_epoch());
    job_.budget.charge(call_cost_bytes(told.ByteSizeLong()));
    NodeCommand& command = job_.commands.emplace_back(owner);
    *command.request.mutable_set_sources() = std::move(told);
    command.settled = [this, node = owner](const Outcome& outcome) {
      for (Work& work : work_) {
        if (outcome.error && work.node == node) work.sources_mark = 0;
      }
      has_news_ |= outcome.error.has_value();
    };
  }
}

void Scheduler::split_ranges() {
  const std::vector<uint32_t> pieces = std::exchange(job_.pieces, {});
  job_.budget.split(plan_, pieces);
  std::vector<uint32_t> first(pieces.size());
  std::exclusive_scan(pieces.begin(), pieces.end(), first.begin(), 0U);
  std::vector<Range> ranges(plan_.weights_size());
  for (size_t at = 0; at < pieces.size(); ++at) ranges[first[at]] = std::move(ranges_[at]);
  for (int number = 0; number < plan_.weights_size(); ++number) ranges[number].weight = plan_.weights(number);
  ranges_ = std::move(ranges);
  for (Work& work : work_) {
    if (pieces[work.range] > 1) call_off(work);
    work.range = first[work.range];
  }
  for (OwnedAttempt& found : unheard_) found.range = first[found.range];
  splitters_ = KeyList(plan_.splitters());
  total_weight_ = std::reduce(plan_.weights().begin(), plan_.weights().end(), uint64_t{0});
  queue_.resize(ranges_.size());
  pending_.clear();
  order_ranges();
  priced_.reset();
  for (uint32_t number = 0; number < ranges_.size(); ++number) to_review_.insert(number);
}

void Scheduler::stop_waiting_for(NodeId origin, bool keeps) {
  std::set<NodeId> owners;
  for (Work& work : work_) {
    if (!work.is_attempt || !job_.world.up(work.node)) continue;
    // A straggler's own ranges may no longer need its keys.
    if (work.node == origin && !may_own(origin)) call_off(work);
    if (!keeps || !job_.follows_sources()) owners.insert(work.node);
  }
  for (const NodeId owner : owners)
    job_.commands.emplace_back(owner).request.mutable_cancel()->add_needing(origin);
}

void Scheduler::stop_attempts() {
  for (Work& work : work_) {
    job_.picker.note_cut(work.node, job_.world.nodes[work.node].cut_from);
    call_off(work);
  }
}

Ids Scheduler::open_ranges(const std::set<NodeId>& doubted) const {
  Ids ranges;
  for (const OwnedAttempt& found : unheard_) ranges.push_back(found.range);
  for (const Work& work : work_) {
    if (work.is_attempt && doubted.contains(work.node)) ranges.push_back(work.range);
  }
  return ranges;
}

Ids Scheduler::lost_ranges(const std::set<NodeId>& doubted) const {
  World world = job_.world;
  for (const NodeId node : doubted) world.nodes[node].up = false;
  SafetyJudge judge(world, job_.files);
  Ids lost;
  for (const auto& [range, attempts] : job_.files.attempts_of_range) {
    const auto is_lost = [&](uint64_t attempt) { return judge.assess(attempt).safety == Safety::kLost; };
    if (!attempts.empty() && std::ranges::all_of(attempts, is_lost)) lost.push_back(range);
  }
  return lost;
}

}  // namespace prefixsort
