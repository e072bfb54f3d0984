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
      // Its keys hardly pack worse than their front coding.
      const uint64_t price_bytes = job_.budget.whole_bytes(queue[*next]);
      if (!job_.budget.covers_all_keys() && !job_.budget.can_spare(price_bytes)) return;
      const uint64_t attempt = job_.new_attempt();
      const std::optional<pb::Funds> funds = job_.budget.reserve_prepaid(attempt, queue[*next], price_bytes);
      if (!funds) return;
      NodeCommand command{.node = node};
      pb::GatherRange& gather = *command.request.mutable_gather_range();
      gather.set_range(queue[*next]);
      gather.set_plan_epoch(job_.plan_epoch);
      gather.set_attempt(attempt);
      *gather.mutable_funds() = *funds;
      *gather.mutable_sources() = present.set;
      tasks_[job_.issue(std::move(command))] = {*next, node, attempt};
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
  const auto [turn, node, attempt] = task.mapped();
  job_.budget.settle(attempt, outcome.spending);
  job_.lost_track |= !outcome.spending;
  --loads_[node].running;
  if (outcome.error) job_.picker.note_failure(node);
  if (const auto claim = claims_.find(turn); claim != claims_.end()) claim->second.gathering = false;
  return true;
}

}  // namespace prefixsort
