#include "job/head_start.h"

#include <algorithm>

namespace prefixsort {

void HeadStart::advance(const SourceSet& present, const std::set<uint32_t>& pending,
                        const std::vector<uint32_t>& queue, const std::vector<NodeId>& owners) {
  constexpr unsigned kMostRangesPerNode = 1024;  // each holds a file open
  auto next = pending.begin();
  for (unsigned level = 0; level < job_.range_slots; ++level) {
    for (const NodeId node : owners) {
      Load& load = loads_[node];
      if (load.running > level || load.ranges == kMostRangesPerNode) continue;
      next = std::find_if(next, pending.end(), [&](uint32_t turn) { return !claims_.contains(turn); });
      if (next == pending.end()) return;
      NodeCommand command{.node = node};
      pb::GatherRange& gather = *command.request.mutable_gather_range();
      gather.set_range(queue[*next]);
      gather.set_plan_epoch(job_.plan_epoch);
      *gather.mutable_sources() = present.set;
      tasks_[job_.issue(std::move(command))] = {*next, node};
      claims_[*next] = {node};
      ++load.running;
      ++load.ranges;
    }
  }
}

// A failure costs only the head start: the range's owner fetches whatever it lacks.
bool HeadStart::settle(const Outcome& outcome) {
  const auto task = tasks_.extract(outcome.task);
  if (!task) return false;
  const auto [turn, node] = task.mapped();
  --loads_[node].running;
  if (outcome.error) job_.picker.note_failure(node);
  if (const auto claim = claims_.find(turn); claim != claims_.end()) claim->second.gathering = false;
  return true;
}

}  // namespace prefixsort
