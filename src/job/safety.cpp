#include "job/safety.h"

#include <algorithm>

#include "exchange/plan.h"

namespace prefixsort {
namespace {

// Those of `sources` that no spare on `holder` covers.
Ids uncovered_at(const JobFiles::Attempt& attempt, NodeId holder, Ids sources) {
  for (const JobFiles::Spare& spare : attempt.spares) {
    if (spare.node != holder) continue;
    std::erase_if(sources, [&](uint64_t source) { return std::ranges::binary_search(spare.covers, source); });
  }
  return sources;
}

}  // namespace

size_t machines_keeping(const World& world, const std::vector<NodeId>& holders) {
  std::optional<uint32_t> first;
  for (const NodeId node : holders) {
    if (!world.keeps(node)) continue;
    if (first && *first != world.machine(node)) return 2;
    first = world.machine(node);
  }
  return first ? 1 : 0;
}

Assessment assess_copies(const World& world, const std::vector<NodeId>& holders) {
  NodeId best = kNoNode;
  for (const NodeId node : holders) {
    if (world.up(node) && !world.keeps(best)) best = node;
  }
  if (best == kNoNode) return {};
  return {machines_keeping(world, holders) == 2 ? Safety::kMirrored : Safety::kExposed, best};
}

const SafetyJudge::Lineup& SafetyJudge::survey(const pb::IdSet& lineup) {
  const std::pair versions(world_.version, files_.sources_removed);
  if (std::exchange(surveyed_versions_, versions) != versions) lineups_.clear();
  const auto [entry, fresh] = lineups_.try_emplace(Ids(lineup.stretches().begin(), lineup.stretches().end()));
  Lineup& result = entry->second;
  for (const uint64_t source : fresh ? to_ids(lineup) : Ids()) {
    const NodeId origin = origin_of(source);
    const bool readable = world_.up(origin) && files_.sources.contains(source);
    if (!readable) result.away.push_back(source);
    (readable && world_.keeps(origin) ? result.by_machine[world_.machine(origin)] : result.no_copy)
        .push_back(source);
  }
  return result;
}

Assessment SafetyJudge::assess(uint64_t attempt_id) {
  const auto found = files_.attempts.find(attempt_id);
  if (found == files_.attempts.end()) return {};
  const JobFiles::Attempt& attempt = found->second;
  Assessment whole = assess_copies(world_, attempt.copies);
  if (whole.safety == Safety::kMirrored) return whole;
  const NodeId holder = whole.node;

  const Lineup& lineup = survey(attempt.note.lineup());
  if (holder == kNoNode) {
    for (const JobFiles::Spare& spare : attempt.spares) {
      if (world_.up(spare.node) && uncovered_at(attempt, spare.node, lineup.away).empty()) {
        return {Safety::kRebuildable, spare.node};
      }
    }
    return {};
  }

  // Without the holder's machine, one node's spares must make up for every source that is gone.
  Ids needed = lineup.no_copy;
  if (const auto beside = lineup.by_machine.find(world_.machine(holder)); beside != lineup.by_machine.end()) {
    needed.insert(needed.end(), beside->second.begin(), beside->second.end());
    std::ranges::sort(needed);
  }
  Assessment result{Safety::kExposed, holder, needed, kNoNode, needed};
  for (const JobFiles::Spare& spare : attempt.spares) {
    if (!world_.keeps(spare.node) || world_.machine(spare.node) == world_.machine(holder)) continue;
    Ids uncovered = uncovered_at(attempt, spare.node, needed);
    if (uncovered.empty() && world_.keeps(holder)) return {Safety::kSpread, holder};
    if (uncovered.size() <= result.uncovered.size())
      result = {Safety::kExposed, holder, needed, spare.node, std::move(uncovered)};
  }
  return result;
}

NodeCommand copy_command(const pb::FileName& name, NodeId from, NodeId target, Counter counter) {
  NodeCommand command{.node = from, .counter = counter, .target = target};
  *command.request.mutable_copy_file()->mutable_name() = name;
  command.request.mutable_copy_file()->set_target(target);
  return command;
}

std::optional<NodeCommand> protect_command(uint64_t attempt, const Assessment& state, NodePicker& picker,
                                           Counter counter) {
  const bool same_holder = state.spare_holder != kNoNode && picker.usable(state.spare_holder) &&
                           picker.reaches(state.node, state.spare_holder);
  const NodeId target = same_holder ? state.spare_holder : picker.spare_target(state.node);
  if (target == kNoNode) return std::nullopt;
  NodeCommand command{.node = state.node, .counter = counter, .target = target};
  pb::Protect& protect = *command.request.mutable_protect();
  protect.set_attempt(attempt);
  *protect.mutable_sources() = to_id_set(target == state.spare_holder ? state.uncovered : state.needed);
  protect.set_target(target);
  protect.mutable_parcel()->set_without_order(target == state.spare_holder);
  return command;
}

NodeCommand rebuild_command(uint64_t attempt, NodeId node, const KeyList& splitters, uint32_t range,
                            const pb::Layout& layout, Counter counter) {
  NodeCommand command{.node = node, .counter = counter};
  pb::Rebuild& rebuild = *command.request.mutable_rebuild();
  rebuild.set_attempt(attempt);
  *rebuild.mutable_bounds() = Bounds::of_range(splitters, range).to_message();
  *rebuild.mutable_layout() = layout;
  return command;
}

}  // namespace prefixsort
