// Work that may prove needless: races, and doing without a straggler.

#include <algorithm>
#include <cmath>

#include "job/scheduler.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

World world_without(World world, NodeId node) {
  if (node != kNoNode) world.nodes[node].up = false;
  return world;
}

}  // namespace

bool Scheduler::mostly_idle() const {
  std::vector<bool> working(load_.size());
  for (const auto& [task, work] : work_) working[work.node] = true;
  return std::ranges::count(working, true) <= std::max<ptrdiff_t>(1, std::ssize(working) / 4);
}

// The tasks that may be raced, each with the time that it is likely to need yet, the longest first.
std::vector<std::pair<double, uint64_t>> Scheduler::last_tasks() const {
  constexpr unsigned kMostRaces = 2;
  const bool quiet = mostly_idle();
  std::vector<std::pair<double, uint64_t>> found;
  std::vector<uint64_t> weight_ahead(load_.size());  // an owner works on its oldest range first
  for (const auto& [task, work] : work_) {
    const Range& range = ranges_[work.range];
    if (work.holds_slot) weight_ahead[work.node] += range.weight;
    // A racer would wait on the same origin, and add to its load. But a few owners may just have bad links.
    const bool held_up = !quiet && health_.holdup() != kNoNode && health_.holdup() != work.node;
    if (range.winner != 0 || task != range.tasks.back() || range.races == kMostRaces || held_up) continue;
    // Copies wait their turn at their node, so while most nodes have some, a long wait means nothing.
    double left_ms = quiet ? static_cast<double>(job_.now_ms - work.started_ms) / job_.range_slots : 0;
    if (work.holds_slot) left_ms = health_.busy_for_ms(work.node, weight_ahead[work.node]);
    found.emplace_back(job_.picker.slow(work.node) ? INFINITY : left_ms, task);
  }
  std::ranges::sort(found, std::greater());
  return found;
}

// The range that would end last is raced, for as long as an idle node would finish it sooner.
void Scheduler::race(const SourceSet& source_set) {
  constexpr double kLeastGainMs = 1000;
  next_race_ms_ = job_.now_ms + survey_ms(load_.size());
  if (!health_.measured()) return;
  std::vector<NodeId> racers = owners(job_.range_slots);
  std::erase_if(racers, [&](NodeId node) { return load_[node] > 0 || health_.is_strained(node); });
  if (racers.empty()) return;
  std::ranges::sort(racers, {}, [&](NodeId node) { return health_.range_ms(node, 0); });
  for (const auto& [left_ms, task] : last_tasks()) {
    const uint32_t number = work_.at(task).range;
    Range& range = ranges_[number];
    const auto racer = std::ranges::find_if(racers, [&](NodeId node) {
      const auto is_there = [&](uint64_t other) { return work_.at(other).node == node; };
      return std::ranges::none_of(range.tasks, is_there) && (!range.updates || holds_base(number, node));
    });
    if (racer == racers.end()) continue;
    if (left_ms < kLeastGainMs + health_.range_ms(*racer, range.weight)) return;
    if (!job_.budget.can_spare(job_.budget.usual_bytes(number)) || !start_attempt(number, *racer, source_set))
      continue;
    ++range.races;
    ++races_;
    racers.erase(racer);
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

Ids Scheduler::lost_ranges(NodeId doubted) const {
  const World world = world_without(job_.world, doubted);
  SafetyJudge judge(world, job_.files);
  Ids lost;
  for (const auto& [range, attempts] : job_.files.attempts_of_range) {
    const auto is_lost = [&](uint64_t attempt) { return judge.assess(attempt).safety == Safety::kLost; };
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

}  // namespace prefixsort
