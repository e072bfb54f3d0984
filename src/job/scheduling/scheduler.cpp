#include "job/scheduling/scheduler.h"

#include <algorithm>
#include <numeric>

#include "exchange/owner/attempt_budget.h"
#include "job/planning/listed_keys.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

pb::Spending everything() {
  pb::Spending moved;
  moved.set_certain_bytes(kNoLimitBytes);
  moved.set_copy_bytes(kNoLimitBytes);
  moved.set_recovery_begun(true);
  return moved;
}

}  // namespace

Scheduler::Scheduler(JobSetting& job, const pb::Plan& plan)
    : job_(job),
      plan_(plan),
      judge_(job.world, job.files),
      splitters_(plan.splitters()),
      total_weight_(std::reduce(plan.weights().begin(), plan.weights().end(), uint64_t{0})),
      mirror_first_(job.record.spec().mirror() == pb::MIRROR_BEFORE_COMMIT || plan.uses_base()),
      ranges_(splitters_.size() + 1),
      queue_(ranges_.size()) {
  for (int number = 0; number < std::ssize(ranges_); ++number)
    ranges_[number].weight = plan.weights().at(number);
  if (plan.uses_base()) {
    invariant(job.base.has_value(), "a job's base outlives it");
    const auto overlaps = job.base->overlaps(plan);
    for (size_t number = 0; number < ranges_.size(); ++number) ranges_[number].base = overlaps[number];
    for (const uint64_t number : to_ids(plan.updates())) ranges_.at(number).updates = true;
    for (const uint64_t number : to_ids(plan.gaps())) ranges_.at(number).is_gap = true;
    for (const uint64_t number : to_ids(plan.dropped())) ranges_.at(number).is_dropped = true;
    for (Range& range : ranges_) range.by_heads = plan.by_heads();
    base_keys_ = job.base->version.totals().keys;
  }
  if (!mirror_first_ && job.record.spec().mirror() != pb::MIRROR_NEVER) early_mirror_.emplace(job);
  job.budget.set_plan(plan);
  order_ranges();
}

Ids Scheduler::winners() const {
  Ids attempts;
  for (const Range& range : ranges_) {
    invariant(range.is_safe, "every range is safe at the commit");
    attempts.push_back(range.winner);
  }
  return attempts;
}

uint32_t Scheduler::kept_ranges() const {
  return static_cast<uint32_t>(std::ranges::count_if(ranges_, [&](const Range& range) {
    return range.winner != 0 && epoch_of(range.winner) != job_.epoch;
  }));
}

// A source on a node that is down or left out is no copy in any case: recovery files stand in for it.
size_t Scheduler::unsynced_sources() const {
  if (job_.may_use_base() || judge_.counts_only_synced_runs()) return 0;
  return std::ranges::count_if(job_.files.sources, [&](const auto& source) {
    const NodeView& origin = job_.world.nodes[origin_of(source.first)];
    return !source.second.durable() && origin.up && !origin.left_out;
  });
}

void Scheduler::advance(const SourceSet* source_set) {
  load_.resize(job_.nodes());
  received_.resize(job_.nodes());
  pace_.update();
  for (const uint64_t number : std::exchange(job_.begun_ranges, {})) ranges_.at(number).moved = everything();
  awaits_input_ = job_.input_is_away && (has_pending() || std::ranges::any_of(load_, std::identity()));
  // If the commit waits long for a few disks, recovery files take the place of their runs.
  if (!all_safe()) unsafe_ms_ = job_.now_ms();
  if (job_.now_ms() - unsafe_ms_ > kCopyStallMs && unsynced_sources() > 0 &&
      unsynced_sources() <= (job_.files.sources.size() + 3) / 4)
    judge_.count_only_synced_runs();
  const std::tuple versions(job_.world.version, job_.files.sources_changed, awaits_input_,
                            judge_.counts_only_synced_runs());
  std::set<uint32_t> numbers = std::exchange(to_review_, {});
  for (const uint32_t number : std::exchange(job_.files.changed_ranges, {})) numbers.insert(number);
  const bool has_changed = std::exchange(reviewed_versions_, versions) != versions;
  if (has_changed) pace_.forgive_delays();
  if (!has_changed) std::ranges::for_each(numbers, std::bind_front(&Scheduler::review, this));
  if (has_changed || base_needs_review()) {
    reviewed_base_version_ = job_.may_use_base() ? job_.base->version.files_version() : 0;
    next_base_review_ms_ = job_.now_ms() + (std::ssize(ranges_) / 8);
    next_listing_ms_ = 0;
    // What was set aside for them still is, unless an audit has been held, so a brief absence costs no audit.
    std::erase_if(unheard_, [&](const OwnedAttempt& found) {
      if (job_.world.up(found.owner) && job_.budget.regain(found.attempt)) resume(found);
      return job_.world.up(found.owner);
    });
    for (uint32_t number = 0; number < ranges_.size(); ++number) review(number);
  }
  if (checks_.take_news()) {
    // A range whose holders have changed meanwhile is reviewed in any case.
    if (checks_.have_all_passed()) unchecked_.clear();
    for (const uint32_t number : std::exchange(unchecked_, {})) check_base(number);
  }
  const bool may_start = source_set != nullptr && job_.plan_epoch != 0;
  recover(may_start && source_set->is_complete());
  unpaid_ = base_is_away_ = false;
  unable_holder_ = kNoNode;
  if (source_set != nullptr) tell_owners(*source_set);
  if (job_.awaits_removals() || !may_start) return start_checks();
  if (!job_.awaits_homes && (is_final(*source_set) || may_begin_without_all())) hand_out(*source_set);
  hand_out_updates(*source_set);
  if (early_mirror_ && !all_safe() && rebuildable_.empty() && std::ranges::all_of(work_, &Work::is_attempt))
    early_mirror_->advance([&](NodeId node) { return slots_taken(node) > 0; });
  start_checks();
  if (!has_pending() && is_final(*source_set) && job_.now_ms() >= next_race_ms_) race(*source_set);
}

void Scheduler::resume(const OwnedAttempt& found) {
  load_.resize(job_.nodes());
  NodeCommand command{.node = found.owner};
  command.request.set_await_range(found.attempt);
  start(std::move(command), found.range, found.attempt).follows = job_.follows_sources();
  has_news_ = true;
  to_review_.insert(found.range);
}

void Scheduler::set_safe(Range& range, bool safe) {
  const int change = (safe ? 1 : 0) - (std::exchange(range.is_safe, safe) ? 1 : 0);
  safe_ranges_ += change;
  safe_weight_ += change * range.weight;
}

void Scheduler::review(uint32_t number) {
  Range& range = ranges_.at(number);
  if (range.is_gap) return review_gap(number);
  uint64_t best = 0;
  Assessment state;
  for (const uint64_t attempt : job_.files.attempts_of_range[number]) {
    job_.budget.prove(job_.files.attempts.at(attempt).metadata());
    range.moved = everything();
    Assessment assessed = is_unchanged(number, attempt) || has_leaving_partner(number, attempt)
                              ? Assessment{Safety::kMirrored}
                              : judge_.assess(attempt);
    if (assessed.safety >= state.safety) continue;
    state = std::move(assessed);
    best = attempt;
  }
  const bool safe = state.safety <= (mirror_first_ ? Safety::kMirrored : Safety::kSpread);
  set_safe(range, safe);
  range.winner = safe ? best : 0;
  check_base(number);
  pending_.erase(range.turn);
  pending_updates_.erase(range.turn);
  rebuildable_.erase(number);
  // Work that has lost is not waited for, since its disk may hang.
  bool is_under_way = false;
  for (Work* work : range.work) {
    const bool has_lost =
        state.safety <= Safety::kExposed && work->attempt != best && (safe || work->is_attempt);
    if (has_lost) call_off(*work);
    is_under_way |= !has_lost;
  }
  if (safe || is_under_way) return;
  // A range that will not rebuild can still be done afresh.
  if (state.safety == Safety::kLost || (state.safety == Safety::kRebuildable && range.failures >= 10)) {
    range.updates &= range.failures < 10;
    (range.updates ? pending_updates_ : pending_).insert(range.turn);
  } else if (state.safety == Safety::kRebuildable) {
    rebuildable_[number] = {best, std::move(state)};
  } else if (awaits_input_ && state.safety == Safety::kExposed) {
    // The node's runs will be a copy again by then.
  } else if (!job_.picker.rested(state.node) || !secure(number, best, state)) {
    to_review_.insert(number);
  }
}

// A rebuild moves whole keys to the one node that has the recovery file, and then needs a new recovery file.
// Sorting the range afresh costs a third less and can go anywhere. But it takes sorting bytes and the input,
// so it is only for a job that has lost a node, can spare the bytes, and has a source set or must get one.
void Scheduler::recover(bool has_source_set) {
  if (rebuildable_.empty()) return;
  const bool ranges_open = !pending_.empty() || std::ranges::any_of(load_, std::identity());
  uint64_t price_bytes = 0;
  for (const auto& [number, found] : rebuildable_) price_bytes += job_.budget.usual_bytes(number);
  const bool afresh = job_.lost_a_node && job_.awaited.empty() && job_.budget.can_spare(price_bytes);
  if (afresh && !has_source_set && ranges_open && job_.blocked.empty()) return;
  // A node that is awaited has these segments, and is needed in any case.
  if (!job_.awaited.empty() && ranges_open) return;
  for (const auto& [number, found] : std::exchange(rebuildable_, {})) {
    if (afresh && has_source_set) {
      pending_.insert(ranges_[number].turn);
    } else if (!job_.picker.rested(found.second.node) || !secure(number, found.first, found.second)) {
      to_review_.insert(number);
    }
  }
}

bool Scheduler::secure(uint32_t number, uint64_t attempt, const Assessment& state) {
  if (state.safety == Safety::kRebuildable) {
    NodeCommand command = rebuild_command(attempt, state.node, splitters_, number,
                                          job_.record.spec().layout(), Counter::kReplication);
    command.repeated = true;
    start(std::move(command), number, attempt);
    return true;
  }
  if (mirror_first_ || !job_.world.keeps(state.node) || ranges_[number].protects_by_copy) {
    // A delta waits until its base has a second holder, unless that one keeps failing.
    const bool is_delta = job_.files.attempts.at(attempt).metadata().has_parent();
    const NodeId target = is_delta && ranges_[number].failures < 10 ? delta_target(number, state.node)
                                                                    : job_.picker.mirror_target(state.node);
    if (target == kNoNode && is_delta) fail_if_base_has_no_room();
    if (target == kNoNode) return false;
    start(copy_command(file_name(job_.record.id(), pb::KIND_SEGMENT, attempt), state.node, target,
                       is_delta ? Counter::kReplication : Counter::kMirror),
          number, attempt);
    return true;
  }
  if (job_.now_ms() < ranges_[number].recovery_due_ms) return false;
  Assessment lack = state;
  if (ranges_[number].failed_recoveries % 2 == 1) lack.recovery_holder = kNoNode;  // its link may be dead
  std::optional<NodeCommand> command = protect_command(attempt, lack, job_.picker, Counter::kReplication);
  if (!command) return false;
  command->repeated = true;
  start(std::move(*command), number, attempt);
  return true;
}

void Scheduler::call_off(Work& work) {
  if (!std::exchange(work.called_off, true)) job_.call_off(work.node, work.attempt);
}

Scheduler::Work& Scheduler::start(NodeCommand command, uint32_t number, uint64_t attempt) {
  const bool is_attempt = command.request.has_run_range() || command.request.has_await_range();
  const auto work = work_.insert(work_.end(), {number, attempt, command.node, job_.now_ms(), is_attempt});
  work->protects = command.request.has_protect();
  ranges_[number].work.push_back(&*work);
  if (is_attempt) {
    ++load_[work->node];
    pace_.note_start(work->node, work->weight = ranges_[number].weight);
  }
  command.settled = [=, this](const Outcome& outcome) {
    settle(*work, outcome);
    work_.erase(work);
  };
  job_.commands.push_back(std::move(command));
  return *work;
}

bool Scheduler::start_attempt(uint32_t number, NodeId owner, const SourceSet& source_set) {
  const bool race = !ranges_[number].work.empty();
  const std::optional<Base::Overlap>& base = ranges_[number].base;
  const bool update = ranges_[number].updates;
  const auto is_away = [&](uint32_t range) { return job_.base->first_holder(range, job_.world) == kNoNode; };
  if (base && job_.extends_base() && std::ranges::any_of(base->all, is_away)) {
    base_is_away_ = true;
    for (const uint32_t range : base->all) fail_if_base_is_lost(range);
    return false;
  }
  if (!update && awaits_base_copy(ranges_[number])) return false;
  const bool whole_keys = update && !ranges_[number].by_heads;
  // Where the base has no keys, sifted sources have all.
  if (source_set.is_sifted() && !whole_keys && (base || !plan_.uses_base())) {
    job_.needs_all_keys = true;
    return false;
  }
  const uint64_t attempt = attempt_id(job_.epoch, ++last_attempt_);
  std::optional<pb::Funds> funds;
  if (whole_keys) {
    funds = reserve_update(attempt, number, source_set);
  } else {
    funds = race ? job_.budget.reserve_prepaid(attempt, number, job_.budget.usual_bytes(number))
                 : job_.budget.reserve(attempt, number, !update);
  }
  if (!funds) {
    job_.short_of_bytes |= unpaid_ = !race;
    to_review_.insert(number);  // it may be rebuilt instead
    return false;
  }
  if (race) ranges_[number].moved = everything();
  *funds->mutable_earlier() = ranges_[number].moved;
  funds->set_ample(job_.budget.can_spare(job_.budget.usual_bytes(number)));
  NodeCommand command{.node = owner};
  if (update) command.target = base_partner(number, owner);
  if (!update) received_[owner] += ranges_[number].weight;
  if (!mirror_first_) command.target = choose_recovery_target(number, owner);
  pb::RunRange& run = *command.request.mutable_run_range();
  run.set_attempt(attempt);
  run.set_range(number);
  run.set_plan_epoch(job_.plan_epoch);
  *run.mutable_source_set() = coverage_.sources_to_ask(number);
  const bool follows = job_.follows_sources() && !race;
  run.set_follows_sources(follows);
  run.set_awaits_sources(!is_final(source_set));
  if (is_final(source_set)) *run.mutable_input() = source_set.input;
  *run.mutable_layout() = job_.record.spec().layout();
  if (command.target != kNoNode) run.set_recovery_target(command.target);
  *run.mutable_funds() = *funds;
  run.set_race(race);
  if (job_.record.listed_bytes() != 0)
    *run.mutable_listed() =
        place_removals(job_.chunks, job_.files, job_.world, Bounds::of_range(splitters_, number));
  if (job_.may_use_base()) add_base(number, owner, run);
  if (source_set.is_sifted() && whole_keys) {
    run.mutable_update()->set_extends_base(true);
    run.mutable_update()->set_sieve_secret(source_set.sieve_secret);
    run.set_has_removals(job_.has_new_removals());
  }
  Work& work = start(std::move(command), number, attempt);
  work.updates = whole_keys;
  work.follows = follows;
  work.sources_mark = sources_mark_;
  return true;
}

uint64_t Scheduler::extend(const pb::AskFunds& ask) {
  const auto work = std::ranges::find(work_, ask.attempt(), &Work::attempt);
  if (work == work_.end()) return 0;
  const auto is_stuck = [&](const Work& one) { return !one.is_attempt || one.starved || &one == &*work; };
  // What it asks for is a guess. If no other attempt will earn the rest, half of what is left may do.
  uint64_t bytes = ask.bytes();
  const uint64_t least_bytes = std::max<uint64_t>(16 << 10, bytes / 32);
  if (const int64_t left_bytes = job_.budget.spendable_bytes();
      !work->updates && std::cmp_greater(bytes, left_bytes) &&
      std::cmp_greater_equal(left_bytes / 2, least_bytes) && std::ranges::all_of(work_, is_stuck))
    bytes = static_cast<uint64_t>(left_bytes / 2);
  // A race is not worth the last of the budget.
  const bool needed = ranges_[work->range].work.front() == &*work;
  const bool paid = (!work->updates || may_spend_on_update(bytes)) &&
                    (needed || job_.budget.can_spare(bytes)) && job_.budget.extend(ask.attempt(), bytes);
  work->starved = !paid;
  // If no other attempt can earn it the rest, the range's own keys can still pay for their heads.
  if (work->updates && !paid && !work->called_off &&
      (ranges_[work->range].by_heads || std::ranges::all_of(work_, is_stuck))) {
    update_by_heads(work->range);
    work->starved = false;
    call_off(*work);
  }
  job_.short_of_bytes |= needed && !paid;
  return paid ? bytes : 0;
}

std::string Scheduler::obstacle() const {
  std::string reason(unpaid_ ? kUnpaid : "");
  if (base_is_away_ || !gaps_away_.empty())
    reason = "some keys of the table's current version are only on nodes that are down";
  if (job_.lacks_removals) reason = job_.describe_absent_removals();
  if (unable_holder_ != kNoNode) {
    reason = fmt::format(
        "the disk of {} is full or failing, and its keys of the table's current version have no second copy "
        "yet",
        job_.world.nodes[unable_holder_].name);
  }
  // An owner that cannot pay to call again has not heard whether its link has healed.
  const bool starved = std::ranges::any_of(work_, &Work::starved);
  for (const Work& work : work_) {
    const NodeView& node = job_.world.nodes[work.node];
    if (!work.is_attempt || (!work.starved && node.cut_from == kNoNode)) return "";
    reason = starved ? kUnpaid
                     : fmt::format("{} cannot reach {}", node.name, job_.world.nodes.at(node.cut_from).name);
  }
  return reason;
}

// Its plan went with the last leader, or its session with an origin that has restarted. That is no fault of
// the node, the link or the range.
bool Scheduler::is_blameless(const Work& work, const Error& error, NodeId culprit) const {
  if (!work.is_attempt) return false;
  if (error.fault() == Fault::kStale) return epoch_of(work.attempt) != job_.epoch;
  return error.fault() == Fault::kUnreachable && job_.world.up(culprit) &&
         job_.world.nodes[culprit].born_ms > work.started_ms;
}

void Scheduler::settle(const Work& work, const Outcome& outcome) {
  Range& range = ranges_[work.range];
  std::erase(range.work, &work);
  to_review_.insert(work.range);
  if (work.is_attempt) {
    --load_[work.node];
    pace_.note_end(work.node, work.weight,
                   outcome.error ? std::nullopt : std::optional(job_.now_ms() - work.started_ms));
    job_.budget.settle(work.attempt, outcome.spending);
    if (!outcome.spending && !job_.world.up(work.node))
      unheard_.push_back({work.node, work.attempt, work.range});
    job_.lost_track |= !outcome.spending && job_.world.up(work.node);
    const pb::Spending moved = outcome.spending.value_or(everything());
    range.moved.set_certain_bytes(std::max(range.moved.certain_bytes(), moved.certain_bytes()));
    range.moved.set_copy_bytes(std::max(range.moved.copy_bytes(), moved.copy_bytes()));
    range.moved.set_recovery_begun(range.moved.recovery_begun() || moved.recovery_begun());
  }
  if (!outcome.error) {
    job_.picker.note_success(work.node);
    if (early_mirror_ && work.is_attempt)
      early_mirror_->note_segment(work.node, work.attempt, work.weight, outcome.free_bytes);
  } else if (is_blameless(work, *outcome.error, outcome.culprit)) {
    job_.disturbed = true;
  } else if (!work.called_off) {
    // A recovery file cannot resume, so each failure is followed by a longer rest.
    if (work.protects && job_.world.up(outcome.culprit))
      range.recovery_due_ms = job_.now_ms() + (int64_t{500} << std::min(++range.failed_recoveries, 5U));
    if (outcome.error->fault() == Fault::kDisk) {
      range.protects_by_copy |=
          work.protects && range.failed_recoveries >= 2;  // the first may be the target's
      if (work.is_attempt && outcome.culprit != kNoNode) full_origin_ = outcome.culprit;
    }
    if (work.is_attempt) {
      // An origin that keeps failing, as for lack of descriptors, is of no more use than a full one.
      if (outcome.error->fault() == Fault::kFailed && job_.world.up(outcome.culprit) &&
          outcome.culprit == range.failed_on)
        full_origin_ = outcome.culprit;
      range.failed_on = outcome.culprit == kNoNode ? work.node : outcome.culprit;
      range.failed_on_disk = outcome.error->fault() == Fault::kDisk;
      next_listing_ms_ = 0;
    }
    job_.note_failure(outcome, work.node, range.failures);
  }
}

}  // namespace prefixsort
