#include "job/scheduling/safety.h"

#include <algorithm>

#include "exchange/planning/plan.h"

namespace prefixsort {
namespace {

// Those of `sources` that no recovery file on `holder` covers.
Ids uncovered_at(const JobFiles::Attempt& attempt, NodeId holder, Ids sources) {
  for (const JobFiles::RecoveryFile& recovery : attempt.recovery_files) {
    if (recovery.node != holder) continue;
    std::erase_if(sources,
                  [&](uint64_t source) { return std::ranges::binary_search(recovery.covers, source); });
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

const SafetyJudge::SourceSurvey& SafetyJudge::survey(const pb::IdSet& source_set) {
  const std::pair versions(world_.version, files_.sources_changed);
  if (std::exchange(surveyed_versions_, versions) != versions) source_sets_.clear();
  const auto [entry, fresh] =
      source_sets_.try_emplace(Ids(source_set.stretches().begin(), source_set.stretches().end()));
  SourceSurvey& result = entry->second;
  for (const uint64_t source : fresh ? to_ids(source_set) : Ids()) {
    const NodeId origin = origin_of(source);
    const bool readable = world_.up(origin) && files_.sources.contains(source);
    if (!readable) result.away.push_back(source);
    const bool is_copy =
        readable && world_.keeps(origin) && (!committed_ || files_.sources.at(source).durable());
    (is_copy ? result.by_machine[world_.machine(origin)] : result.no_copy).push_back(source);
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

  const SourceSurvey& source_set = survey(attempt.metadata().source_set());
  if (holder == kNoNode) {
    for (const JobFiles::RecoveryFile& recovery : attempt.recovery_files) {
      if (world_.up(recovery.node) && uncovered_at(attempt, recovery.node, source_set.away).empty()) {
        return {Safety::kRebuildable, recovery.node};
      }
    }
    return {};
  }

  // Without the holder's machine, one node's recovery files must make up for every source that is gone.
  Ids needed = source_set.no_copy;
  if (const auto beside = source_set.by_machine.find(world_.machine(holder));
      beside != source_set.by_machine.end()) {
    needed.insert(needed.end(), beside->second.begin(), beside->second.end());
    std::ranges::sort(needed);
  }
  Assessment result{Safety::kExposed, holder, needed, kNoNode, needed};
  for (const JobFiles::RecoveryFile& recovery : attempt.recovery_files) {
    if (!world_.keeps(recovery.node) || world_.machine(recovery.node) == world_.machine(holder)) continue;
    Ids uncovered = uncovered_at(attempt, recovery.node, needed);
    if (uncovered.empty() && world_.keeps(holder)) return {Safety::kSpread, holder};
    if (uncovered.size() <= result.uncovered.size())
      result = {Safety::kExposed, holder, needed, recovery.node, std::move(uncovered)};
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
  const NodeId target =
      picker.usable(state.recovery_holder) ? state.recovery_holder : picker.recovery_target(state.node);
  if (target == kNoNode) return std::nullopt;
  NodeCommand command{.node = state.node, .counter = counter, .target = target};
  pb::Protect& protect = *command.request.mutable_protect();
  protect.set_attempt(attempt);
  *protect.mutable_sources() = to_id_set(target == state.recovery_holder ? state.uncovered : state.needed);
  protect.set_target(target);
  protect.set_without_order(target == state.recovery_holder);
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
