// Work that may prove needless: races, doing without a straggler, and recovery files for a node that is not
// down yet.
#include <algorithm>

#include "job/scheduler.h"
#include "protocol/timing.h"

namespace prefixsort {

bool Scheduler::mostly_idle() const {
  std::vector<bool> working(load_.size());
  for (const auto& [task, work] : work_) working[work.node] = true;
  return std::ranges::count(working, true) <= std::max<ptrdiff_t>(1, std::ssize(working) / 4);
}

void Scheduler::race(const SourceSet& source_set) {
  next_race_ms_ = job_.now_ms + survey_ms(load_.size());
  if (measured_weight_ == 0) return;
  constexpr unsigned kMostRaces = 2;
  const auto patience_ms = static_cast<uint64_t>(silence_limit_ms(load_.size()) / 4);
  // Usual times are those of a busy cluster. Once it is mostly idle, a sound owner is well within them.
  const bool quiet = mostly_idle();
  const uint64_t slack = quiet ? 1 : 2;
  // A node's first ranges end at about the same time, so in a short job a sound one may seem far behind.
  const bool paces_tell = job_.now_ms - started_ms_ > silence_limit_ms(load_.size());
  std::vector<NodeId> idle = owners();
  // An origin that an owner waits on may be the other end of a dead link, and would fare no better.
  std::set<NodeId> awaited;
  for (const NodeView& node : job_.world.nodes) awaited.insert(node.up ? node.waiting_on : kNoNode);
  std::erase_if(idle,
                [&](NodeId node) { return load_[node] > 0 || pace_.lags(node) || awaited.contains(node); });
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    Range& range = ranges_[number];
    if (range.winner != 0 || range.tasks.empty() || range.races == kMostRaces) continue;
    const Work& latest = work_.at(range.tasks.back());
    // Copies wait their turn at their node, so while most nodes have some, a long wait means nothing.
    if (!latest.holds_slot && !quiet && !job_.picker.slow(latest.node)) continue;
    const uint64_t usual_ms =
        std::max(measured_ms_ * range.weight / measured_weight_, measured_ms_ / measured_ranges_ / 2);
    const bool lagging =
        job_.picker.slow(latest.node) || (paces_tell && latest.holds_slot && pace_.lags(latest.node));
    const uint64_t limit_ms = lagging ? 0 : patience_ms + (slack * usual_ms);
    // Time spent waiting for an absent node says nothing about an owner.
    if (static_cast<uint64_t>(job_.now_ms - std::max(latest.started_ms, new_world_ms_)) < limit_ms) continue;

    const auto racer = std::ranges::find_if(idle, [&](NodeId node) {
      return node != latest.node && (!range.updates || holds_base(number, node));
    });
    if (racer == idle.end()) continue;
    if (!job_.budget.can_spare(job_.budget.usual_bytes(number)) || !start_attempt(number, *racer, source_set))
      continue;
    ++range.races;
    ++races_;
    idle.erase(racer);
  }
}

void Scheduler::stop_waiting_for(NodeId origin) {
  std::set<NodeId> owners;
  for (auto& [task, work] : work_) {
    if (!work.is_attempt || !job_.world.up(work.node)) continue;
    // A straggler's own ranges may no longer need its keys.
    if (work.node == origin) call_off(work);
    owners.insert(work.node);
  }
  // As tasks, since an owner that missed this would wait for ever.
  NodeCommand command;
  command.request.mutable_cancel()->add_needing(origin);
  for (const NodeId owner : owners) {
    command.node = owner;
    job_.issue(command);
  }
}

Ids Scheduler::lost_ranges() {
  Ids lost;
  for (const auto& [range, attempts] : job_.files.attempts_of_range) {
    const auto is_lost = [&](uint64_t attempt) { return judge_.assess(attempt).safety == Safety::kLost; };
    if (!attempts.empty() && std::ranges::all_of(attempts, is_lost)) lost.push_back(range);
  }
  return lost;
}

void Scheduler::stop_attempts() {
  for (auto& [task, work] : work_) {
    job_.picker.note_cut(work.node, job_.world.nodes[work.node].cut_from);
    call_off(work);
  }
}

void Scheduler::measure(const Work& work) {
  Range& range = ranges_[work.range];
  if (range.races > 0 || !job_.files.attempts.contains(work.attempt) || std::exchange(range.measured, true))
    return;
  ++measured_ranges_;
  measured_weight_ += range.weight;
  measured_ms_ += static_cast<uint64_t>(job_.now_ms - work.started_ms);
}

void Scheduler::note_holdup(NodeId origin) {
  const auto silent = [&](NodeId node) { return job_.world.up(node) && job_.world.nodes[node].overdue; };
  if (silent(doubted_)) return;
  if (job_.world.up(doubted_)) {
    for (auto& [task, work] : work_) {
      if (work.precaution) call_off(work);
    }
  }
  // At the very end no owner is left to name it.
  if (origin == kNoNode && mostly_idle()) {
    for (origin = 0; origin < load_.size() && !silent(origin);) ++origin;
  }
  doubted_ = silent(origin) ? origin : kNoNode;
  if (doubted_ != kNoNode) take_precautions(doubted_);
}

// Every range waits for a silent origin, so the links are idle until it is declared lost. They can carry
// the recovery files that would then be needed.
void Scheduler::take_precautions(NodeId node) {
  World without = job_.world;
  without.nodes[node].up = false;
  SafetyJudge judge(without, job_.files);
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    const Range& range = ranges_[number];
    if (range.winner == 0 || !range.tasks.empty()) continue;
    const Assessment state = judge.assess(range.winner);
    if (mirror_first_ || state.safety != Safety::kExposed || state.recovery_holder == kNoNode) continue;
    std::optional<NodeCommand> command =
        protect_command(range.winner, state, job_.picker, Counter::kReplication);
    if (!command || command->target != state.recovery_holder) continue;
    start(std::move(*command), number, range.winner).precaution = true;
  }
}

}  // namespace prefixsort
