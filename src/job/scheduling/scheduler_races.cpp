// Races: work that may prove needless.

#include <algorithm>
#include <cmath>

#include "job/scheduling/scheduler.h"
#include "protocol/timing.h"

namespace prefixsort {

// The ranges that may be raced, each with the time that it is likely to need yet, the longest first.
std::vector<std::pair<double, uint32_t>> Scheduler::last_ranges() const {
  constexpr unsigned kMostRaces = 2;
  std::set<NodeId> working;
  for (const Work& work : work_) working.insert(work.node);
  const bool quiet = working.size() <= std::max<size_t>(1, load_.size() / 4);
  const bool some_are_behind = std::ranges::any_of(job_.world.nodes, &NodeView::is_behind);
  std::vector<std::pair<double, uint32_t>> found;
  std::vector<uint64_t> weight_ahead(load_.size());  // an owner works on its oldest range first
  for (const Work& work : work_) {
    const Range& range = ranges_[work.range];
    if (work.is_attempt) weight_ahead[work.node] += range.weight;
    // A racer would wait on the same origin, and add to its load. But a few owners may just have bad links.
    const bool held_up = !quiet && some_are_behind && !job_.world.nodes[work.node].is_behind;
    if (range.winner != 0 || &work != range.work.back() || range.races == kMostRaces || held_up) continue;
    // A racer would have to fetch its keys from the very node that it races.
    if (range.home == work.node && waits_for_home(work.range) && !pace_.is_straggler(work.node)) continue;
    // Copies wait their turn at their node, so while most nodes have some, a long wait means nothing.
    double left_ms = quiet ? static_cast<double>(job_.now_ms() - work.started_ms) / job_.range_slots : 0;
    if (work.is_attempt) left_ms = pace_.busy_for_ms(work.node, weight_ahead[work.node]);
    found.emplace_back(job_.picker.slow(work.node) ? INFINITY : left_ms, work.range);
  }
  std::ranges::sort(found, std::greater());
  return found;
}

// The range that would end last is raced, for as long as an idle node would finish it sooner.
void Scheduler::race(const SourceSet& source_set) {
  next_race_ms_ = job_.now_ms() + survey_ms(load_.size());
  if (!pace_.measured()) return;
  std::vector<NodeId> racers = owners(job_.range_slots);
  std::erase_if(racers, [&](NodeId node) { return load_[node] > 0 || holds_up_others(node); });
  if (racers.empty()) return;
  std::ranges::sort(racers, {}, [&](NodeId node) { return pace_.range_ms(node, 0); });
  for (const auto& [left_ms, number] : last_ranges()) {
    Range& range = ranges_[number];
    const auto racer = std::ranges::find_if(racers, [&](NodeId node) {
      return std::ranges::count(range.work, node, &Work::node) == 0 &&
             (!range.updates || std::ranges::count(base_holders(number), node) > 0);
    });
    if (racer == racers.end()) continue;
    // An update mostly waits for the origins, and so would its racer, however idle it is. And its holder
    // shows no progress until all of its bundle has ended.
    const double race_ms =
        std::max(pace_.range_ms(*racer, range.weight), range.updates ? 2 * pace_.usual_attempt_ms() : 0);
    if (!pace_.is_worth_racing(left_ms, race_ms)) return;
    if (!job_.budget.can_spare(job_.budget.usual_bytes(number)) || !start_attempt(number, *racer, source_set))
      continue;
    ++range.races;
    ++races_;
    if (!range.updates || load_[*racer] >= update_slots(source_set)) racers.erase(racer);
  }
}

}  // namespace prefixsort
