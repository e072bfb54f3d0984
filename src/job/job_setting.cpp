#include "job/job_setting.h"

#include <fmt/ranges.h>

#include <cstring>
#include <ranges>

#include "job/planning/listed_keys.h"

namespace prefixsort {

std::string JobSetting::describe_hangs(const std::set<NodeId>& hung) const {
  constexpr size_t kMostNames = 3;
  std::vector<std::string> texts;
  for (const NodeId node : hung | std::views::take(kMostNames)) {
    const NodeView& view = world.nodes.at(node);
    texts.push_back(view.disk_failed  ? fmt::format("the disk of {} has failed or is not mounted", view.name)
                    : view.disk_hangs ? fmt::format("the disk of {} hangs", view.name)
                                      : fmt::format("a disk or mount with input hangs on {}", view.name));
  }
  if (hung.size() > kMostNames) texts.push_back(fmt::format("so do {} more", hung.size() - kMostNames));
  return fmt::format("{}", fmt::join(texts, ", and "));
}

std::string JobSetting::describe_absent_removals() const {
  const auto is_up = [&](NodeId node) { return world.up(node); };
  for (const pb::Chunk& chunk : chunks.chunks()) {
    const std::vector<NodeId>& holders = files.holders(pb::KIND_CHUNK, chunk.id());
    if (chunk.role() == pb::Chunk::INPUT || std::ranges::any_of(holders, is_up)) continue;
    std::vector<std::string> names;
    for (const NodeId node : holders) names.push_back(world.nodes.at(node).name);
    if (!names.empty())
      return fmt::format("some keys to remove are only on {}, which cannot be reached",
                         fmt::join(names, ", "));
    // A new leader has not heard what those hold.
    if (std::ranges::any_of(world.nodes, [](const NodeView& node) { return !node.up && !node.drained; }))
      return "some keys to remove are on no node that is up";
  }
  return "";
}

void JobSetting::note_failure(const Outcome& outcome, NodeId node, unsigned& failures) {
  if (!outcome.error || outcome.error->fault() == Fault::kCancelled) return;
  const Fault fault = outcome.error->fault();
  disturbed = true;
  // A node that is down gets no work anyway, and its failures say nothing about the work.
  const bool culprit_down = outcome.culprit != kNoNode && !world.up(outcome.culprit);
  if (fault != Fault::kBadInput && (!world.up(node) || culprit_down)) return;
  if (fault == Fault::kUnreachable && std::strstr(outcome.error->what(), kRemovalsUnfetched) != nullptr) {
    lacks_removals = true;
    if (awaits_removals()) return;
  }
  picker.note_failure(node);
  picker.note_failure(outcome.culprit);
  if (fault == Fault::kDisk) picker.note_disk_refusal(outcome.culprit == kNoNode ? node : outcome.culprit);
  if (fault == Fault::kUnreachable && outcome.culprit != kNoNode) picker.note_cut(node, outcome.culprit);

  // A broken link may heal, so it gets more tries than a broken disk.
  constexpr unsigned kFailureLimit = 30;
  failures += fault == Fault::kUnreachable || fault == Fault::kStale ? 1 : 5;
  if (failure.empty() && (fault == Fault::kBadInput || failures >= kFailureLimit))
    failure = outcome.error->what();
}

}  // namespace prefixsort
