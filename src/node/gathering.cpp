#include "node/gathering.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "node/owning.h"
#include "node/remote_slices.h"

namespace prefixsort {
namespace {

void gather(NodeContext& node, uint64_t job, const pb::GatherRange& command, const Task& task,
            AttemptBudget& budget, pb::RangeOutcome& outcome) {
  const GatheredRanges::Name name{job, command.plan_epoch(), command.range()};
  std::unique_ptr<GatheredRange> gathered = node.gathered.take(name);
  if (!gathered) gathered = std::make_unique<GatheredRange>(node.buffers);
  Ids sources = to_ids(command.sources());
  std::erase_if(sources, [&](uint64_t source) {
    return origin_of(source) == node.self.node || gathered->slices.contains(source);
  });
  pb::SliceRequest opening;
  opening.set_range(command.range());
  opening.set_plan_epoch(command.plan_epoch());
  opening.set_whole_keys(true);
  RemoteSlices channel(node, task, job, sources, opening, {budget, outcome, node.limits.fast_packet_bytes});

  SliceStep step{.positions = std::vector<size_t>(sources.size())};
  std::iota(step.positions.begin(), step.positions.end(), 0);
  std::shuffle(step.positions.begin(), step.positions.end(), std::mt19937_64(command.range()));
  step.take = [](size_t, const SpillBuffer&) {
    fail(Fault::kCorrupt, "an origin sent heads for whole keys");
  };
  step.take_whole = [&](size_t at, const SpillBuffer& reply) {
    SpillBuffer& kept = gathered->slices.try_emplace(sources[at], gathered->scratch).first->second;
    for (SpillBuffer::Reader packets(reply); packets.more();) kept.add_text(packets.fields().sized());
    kept.seal();
  };
  Scratch scratch(node.buffers);
  run_step(channel, scratch, step);
  task.check();
  node.gathered.put(name, std::move(gathered));
}

}  // namespace

pb::RangeOutcome gather_range(NodeContext& node, uint64_t job, const pb::GatherRange& command,
                              const Task& task) {
  AttemptBudget budget(command.funds(), 0);
  return run_attempt(node, job, command.plan_epoch(), task, budget,
                     [&](pb::RangeOutcome& outcome) { gather(node, job, command, task, budget, outcome); });
}

}  // namespace prefixsort
