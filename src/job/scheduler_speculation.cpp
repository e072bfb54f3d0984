// Work that may prove needless: races, doing without a straggler, and recovery files for a node that is not
// lost yet. It all counts as sorting, and is paid from the job's budget.
#include <algorithm>

#include "exchange/slice_budget.h"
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
    if (static_cast<uint64_t>(job_.now_ms - latest.started_ms) < limit_ms) continue;

    const auto racer = std::ranges::find_if(idle, [&](NodeId node) { return node != latest.node; });
    if (racer == idle.end()) return;
    const std::optional<pb::Funds> funds = accounts_.pay_for_race(number, range.weight, source_set);
    if (!funds && job_.picker.slow(latest.node) && job_.out_of_patience(latest.started_ms)) job_.condemn();
    if (!funds) continue;
    ++range.races;
    ++races_;
    start_attempt(number, *racer, source_set, *funds);
    idle.erase(racer);
  }
}

bool Scheduler::do_without(NodeId origin, size_t new_sources, const SourceSet& source_set) {
  std::map<NodeId, HeldUp> held_up;
  for (const auto& [task, work] : work_) {
    if (!work.funds) continue;
    held_up[work.node].prices[task] =
        work.funds->race() ? 0 : accounts_.repeat_price_bytes(ranges_[work.range].weight, source_set);
  }
  uint64_t least_bytes = held_up.empty() ? 0 : UINT64_MAX;
  for (auto& [node, held] : held_up) {
    uint64_t its_bytes = 0;
    for (const auto& [task, bytes] : held.prices) its_bytes += bytes;
    least_bytes = std::min(least_bytes, its_bytes);
    if (held_up_.contains(node)) held.stragglers = held_up_[node].stragglers;
    held.stragglers.insert(origin);
    held.since_ms = job_.now_ms;
  }
  if (in_arrears_ || !accounts_.reserve_for_source_set(new_sources, open_ranges(), least_bytes)) return false;
  held_up_ = std::move(held_up);
  return true;
}

// Returns whether the node's attempts are dealt with.
bool Scheduler::release(NodeId node, HeldUp& held) {
  std::erase_if(held.prices, [&](const auto& price) { return !work_.contains(price.first); });
  if (held.prices.empty()) return true;
  std::map<uint32_t, uint64_t> bytes_by_range;
  for (const auto& [task, bytes] : held.prices) bytes_by_range[work_.at(task).range] += bytes;
  if (in_arrears_ || !accounts_.reserve_for_attempts(bytes_by_range)) {
    if (job_.out_of_patience(held.since_ms)) job_.condemn();
    return false;
  }
  // A straggler's own ranges may no longer need its keys.
  for (const auto& [task, bytes] : held.prices) {
    if (held.stragglers.contains(node)) call_off(work_.at(task));
  }
  pb::Cancel& cancel = *job_.commands.emplace_back(NodeCommand{.node = node}).request.mutable_cancel();
  cancel.mutable_needing()->Assign(held.stragglers.begin(), held.stragglers.end());
  return true;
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
  for (auto held = held_up_.begin(); held != held_up_.end();)
    held = release(held->first, held->second) ? held_up_.erase(held) : std::next(held);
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
  uint64_t its_bytes = 0;
  for (const auto& [source, metadata] : job_.files.sources) {
    if (origin_of(source) == node) its_bytes += metadata.front_coded_bytes();
  }
  World without = job_.world;
  without.nodes[node].up = false;
  SafetyJudge judge(without, job_.files);
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    const Range& range = ranges_[number];
    if (range.winner == 0 || !range.tasks.empty()) continue;
    const Assessment state = judge.assess(range.winner);
    if (mirror_first_ || state.safety != Safety::kExposed || state.recovery_holder == kNoNode) continue;
    const uint64_t cap_bytes = (2 * ((its_bytes / total_weight_) + 1) * range.weight) + kSliceCostBytes;
    std::optional<NodeCommand> command = protect_command(range.winner, state, job_.picker, Counter::kSort);
    if (!command || command->target != state.recovery_holder) continue;
    if (!accounts_.pay_for_precaution(cap_bytes, *command)) continue;
    start(std::move(*command), number, range.winner).precaution = true;
  }
}

}  // namespace prefixsort
