#include "job/scheduler.h"

#include <algorithm>
#include <numeric>

#include "exchange/ledger.h"
#include "job/plan_budget.h"
#include "protocol/timing.h"

namespace prefixsort {

Scheduler::Scheduler(JobSetting& job, const pb::Plan& plan)
    : job_(job),
      judge_(job.world, job.files),
      splitters_(plan.splitters()),
      mirror_first_(job.record.spec().mirror() == pb::MIRROR_BEFORE_COMMIT),
      ranges_(splitters_.size() + 1),
      queue_(ranges_.size()) {
  for (size_t number = 0; number < ranges_.size(); ++number) {
    total_weight_ += ranges_[number].weight = plan.weights().at(static_cast<int>(number));
  }
  intake_.emplace(job, splitters_, total_weight_);
  // Equals in random order, or sorted input would send all owners to the same origin.
  std::iota(queue_.begin(), queue_.end(), 0);
  std::ranges::sort(queue_, std::greater(), [&](uint32_t number) {
    return std::pair(ranges_[number].weight / 8, checksum({}, job.record.id() + number));
  });
  for (uint32_t turn = 0; turn < queue_.size(); ++turn) ranges_[queue_[turn]].turn = turn;
}

Ids Scheduler::winners() const {
  Ids attempts;
  for (const Range& range : ranges_) attempts.push_back(range.winner);
  return attempts;
}

uint32_t Scheduler::kept_ranges() const {
  return static_cast<uint32_t>(std::ranges::count_if(ranges_, [&](const Range& range) {
    return range.winner != 0 && epoch_of(range.winner) != job_.epoch;
  }));
}

void Scheduler::advance(const Lineup* lineup) {
  load_.resize(job_.world.nodes.size());
  const std::pair versions(job_.world.version, job_.files.sources_removed);
  std::set<uint32_t> numbers = std::exchange(to_review_, {});
  for (const uint32_t number : std::exchange(job_.files.changed_ranges, {})) numbers.insert(number);
  if (std::exchange(reviewed_versions_, versions) != versions) {
    for (uint32_t number = 0; number < ranges_.size(); ++number) review(number);
  } else {
    for (const uint32_t number : numbers) review(number);
  }
  recover(lineup != nullptr);
  if (lineup == nullptr) return;
  intake_->update(*lineup);
  hand_out(*lineup);
  if (pending_.empty() && job_.now_ms >= next_race_ms_) race(*lineup);
}

void Scheduler::review(uint32_t number) {
  Range& range = ranges_.at(number);
  uint64_t best = 0;
  Assessment state;
  for (const uint64_t attempt : job_.files.attempts_of_range[number]) {
    Assessment assessed = judge_.assess(attempt);
    if (assessed.safety >= state.safety) continue;
    state = std::move(assessed);
    best = attempt;
  }
  const bool safe = state.safety <= (mirror_first_ ? Safety::kMirrored : Safety::kSpread);
  set_winner(range, safe ? best : 0);
  pending_.erase(range.turn);
  rebuildable_.erase(number);
  if (state.safety <= Safety::kExposed) range.holder = state.node;
  for (const uint64_t task : safe ? range.tasks : Ids()) {
    Work& work = work_.at(task);
    if (work.attempt != best && !std::exchange(work.called_off, true)) job_.call_off(work.node, work.attempt);
  }
  if (safe || !range.tasks.empty()) return;
  // A range that will not rebuild can still be done afresh.
  if (state.safety == Safety::kLost || (state.safety == Safety::kRebuildable && range.failures >= 10)) {
    pending_.insert(range.turn);
    if (range.holder != kNoNode) job_.spoilers.insert(range.holder);
  } else if (state.safety == Safety::kRebuildable) {
    rebuildable_[number] = {best, std::move(state)};
  } else if (!job_.picker.rested(state.node) || !secure(number, best, state)) {
    to_review_.insert(number);
  }
}

// A rebuild moves whole keys to the one node that has the spare, and then needs a new spare. Sorting the
// range afresh costs a third less and can go anywhere. But it takes sorting bytes and the input, so it is
// only for a job that is past its bound and has a lineup or must get one.
void Scheduler::recover(bool has_lineup) {
  if (rebuildable_.empty()) return;
  const bool ranges_open = !pending_.empty() || std::ranges::any_of(load_, std::identity());
  if (job_.crashed && !has_lineup && ranges_open && job_.blocked.empty()) return;
  for (const auto& [number, found] : std::exchange(rebuildable_, {})) {
    if (job_.crashed && has_lineup) {
      pending_.insert(ranges_[number].turn);
    } else if (!job_.picker.rested(found.second.node) || !secure(number, found.first, found.second)) {
      to_review_.insert(number);
    }
  }
}

void Scheduler::set_winner(Range& range, uint64_t attempt) {
  if (range.winner != 0) {
    --safe_ranges_;
    safe_weight_ -= range.weight;
  }
  range.winner = attempt;
  if (range.winner != 0) {
    ++safe_ranges_;
    safe_weight_ += range.weight;
  }
}

bool Scheduler::secure(uint32_t number, uint64_t attempt, const Assessment& state) {
  if (state.safety == Safety::kRebuildable) {
    start(rebuild_command(attempt, state.node, splitters_, number, job_.record.spec().layout(),
                          Counter::kReplication),
          number, attempt);
    return true;
  }
  if (mirror_first_ || !job_.world.keeps(state.node)) {
    const NodeId target = job_.picker.mirror_target(state.node);
    if (target == kNoNode) return false;
    start(copy_command(file_name(job_.record.id(), pb::KIND_SEGMENT, attempt), state.node, target,
                       Counter::kMirror),
          number, attempt);
    return true;
  }
  std::optional<NodeCommand> command = protect_command(attempt, state, job_.picker, Counter::kReplication);
  if (command) start(std::move(*command), number, attempt);
  return command.has_value();
}

void Scheduler::start(NodeCommand command, uint32_t number, uint64_t attempt) {
  const Work work{number, attempt, command.node, job_.now_ms, command.request.has_run_range()};
  if (work.holds_slot) ++load_[work.node];
  const uint64_t task = job_.issue(std::move(command));
  work_[task] = work;
  ranges_[number].tasks.push_back(task);
}

void Scheduler::start_attempt(uint32_t number, NodeId owner, const Lineup& lineup, uint64_t cap_bytes) {
  const uint64_t weight = ranges_[number].weight;
  NodeCommand command{.node = owner,
                      .target = mirror_first_ ? kNoNode : intake_->spare_target(owner, number, weight)};
  intake_->add(owner, command.target, number, weight);
  const uint64_t attempt = attempt_id(job_.epoch, ++last_attempt_);
  pb::RunRange& run = *command.request.mutable_run_range();
  run.set_attempt(attempt);
  run.set_range(number);
  *run.mutable_lineup() = intake_->spread().sources_to_ask(number);
  *run.mutable_input() = lineup.input;
  *run.mutable_layout() = job_.record.spec().layout();
  if (command.target != kNoNode) run.set_spare_target(command.target);
  run.set_cap_bytes(cap_bytes);
  start(std::move(command), number, attempt);
}

// The nodes that have room for a range. An owner calls every origin, so one with a cut link sits out, unless
// so many have one that the fault is hardly theirs.
std::vector<NodeId> Scheduler::owners() const {
  std::vector<NodeId> nodes;
  size_t keeping = 0;
  size_t whole = 0;
  for (size_t step = 0; step < load_.size(); ++step) {
    const auto node = static_cast<NodeId>((job_.record.id() + step) % load_.size());
    if (!job_.world.keeps(node) || job_.picker.slow(node)) continue;
    ++keeping;
    whole += job_.picker.reaches_all(node) ? 1 : 0;
    if (load_[node] < job_.range_slots && job_.picker.rested(node)) nodes.push_back(node);
  }
  if (whole < keeping && 3 * whole >= keeping) {
    std::erase_if(nodes, [&](NodeId node) { return !job_.picker.reaches_all(node); });
  }
  return nodes;
}

void Scheduler::hand_out(const Lineup& lineup) {
  if (pending_.empty()) return;
  const std::vector<NodeId> nodes = owners();
  for (unsigned level = 0; level < job_.range_slots; ++level) {
    for (const NodeId node : nodes) {
      if (load_[node] > level || pending_.empty()) continue;
      if (!intake_->may_own(node, ranges_[queue_[*pending_.begin()]].weight)) continue;
      start_attempt(queue_[pending_.extract(pending_.begin()).value()], node, lineup, 0);
    }
  }
}

bool Scheduler::mostly_idle() const {
  std::vector<bool> working(load_.size());
  for (const auto& [task, work] : work_) working[work.node] = true;
  return std::ranges::count(working, true) <= std::max<ptrdiff_t>(1, std::ssize(working) / 4);
}

void Scheduler::race(const Lineup& lineup) {
  next_race_ms_ = job_.now_ms + survey_ms(load_.size());
  if (measured_weight_ == 0) return;
  constexpr unsigned kMostRaces = 2;
  const auto patience_ms = static_cast<uint64_t>(silence_limit_ms(load_.size()) / 4);
  // Usual times are those of a busy cluster. Once it is mostly idle, a sound owner is well within them.
  const bool quiet = mostly_idle();
  const uint64_t slack = quiet ? 1 : 2;
  std::vector<NodeId> idle = owners();
  std::erase_if(idle, [&](NodeId node) { return load_[node] > 0; });
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    Range& range = ranges_[number];
    if (range.winner != 0 || range.tasks.empty() || range.races == kMostRaces) continue;
    const Work& latest = work_.at(range.tasks.back());
    // Copies wait their turn at their node, so while most nodes have some, a long wait means nothing.
    if (!latest.holds_slot && !quiet && !job_.picker.slow(latest.node)) continue;
    const uint64_t usual_ms =
        std::max(measured_ms_ * range.weight / measured_weight_, measured_ms_ / measured_ranges_ / 2);
    const uint64_t limit_ms = job_.picker.slow(latest.node) ? 0 : patience_ms + (slack * usual_ms);
    if (static_cast<uint64_t>(job_.now_ms - latest.started_ms) < limit_ms) continue;

    // The first attempt spends the range's own credit, so a race is paid from what others left unspent.
    const uint64_t sources = std::max<size_t>(1, lineup.sources.size());
    const uint64_t cap_bytes =
        (3 * measured_sort_bytes_ * range.weight / measured_weight_ / sources) + kSliceCostBytes;
    const uint64_t cost_bytes =
        ((cap_bytes + kSliceCostBytes + kHandshakeBytes) * sources) + range_cost_bytes(lineup);
    // A straggler is not waited for, whatever that costs.
    const bool capped = !job_.crashed && !job_.picker.slow(latest.node);
    if (capped && cost_bytes > unspent_bytes_) continue;
    const auto racer = std::ranges::find_if(idle, [&](NodeId node) { return node != latest.node; });
    if (racer == idle.end()) return;
    unspent_bytes_ -= std::min(unspent_bytes_, cost_bytes);
    ++range.races;
    ++races_;
    start_attempt(number, *racer, lineup, capped ? cap_bytes : 0);
    idle.erase(racer);
  }
}

void Scheduler::free_slot(uint64_t task) {
  const auto found = work_.find(task);
  if (found != work_.end() && std::exchange(found->second.holds_slot, false)) --load_[found->second.node];
}

void Scheduler::measure(const Work& work) {
  Range& range = ranges_[work.range];
  const auto attempt = job_.files.attempts.find(work.attempt);
  if (range.races > 0 || attempt == job_.files.attempts.end() || std::exchange(range.measured, true)) return;
  const pb::SegmentNote& note = attempt->second.note;
  ++measured_ranges_;
  measured_weight_ += range.weight;
  measured_ms_ += static_cast<uint64_t>(job_.now_ms - work.started_ms);
  measured_sort_bytes_ += note.sort_bytes();
  const uint64_t earned = note.prefix_sum() / 8 * 15;  // the last eighth is the planner's
  unspent_bytes_ += earned - std::min(earned, note.sort_bytes());
}

void Scheduler::settle(const Outcome& outcome) {
  free_slot(outcome.task);
  const auto entry = work_.extract(outcome.task);
  if (!entry) return;
  const Work& work = entry.mapped();
  Range& range = ranges_[work.range];
  std::erase(range.tasks, outcome.task);
  to_review_.insert(work.range);
  if (!outcome.error) {
    job_.picker.note_success(work.node);
    measure(work);
  } else if (!work.called_off) {
    job_.note_failure(outcome, work.node, range.failures);
  }
}

}  // namespace prefixsort
