#include "job/job_setting.h"

#include <fmt/ranges.h>

#include <ranges>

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

void JobSetting::note_failure(const Outcome& outcome, NodeId node, unsigned& failures) {
  if (!outcome.error || outcome.error->fault() == Fault::kCancelled) return;
  const Fault fault = outcome.error->fault();
  disturbed = true;
  // A node that is down gets no work anyway, and its failures say nothing about the work.
  const bool culprit_down = outcome.culprit != kNoNode && !world.up(outcome.culprit);
  if (fault != Fault::kBadInput && (!world.up(node) || culprit_down)) return;
  picker.note_failure(node);
  picker.note_failure(outcome.culprit);
  if (fault == Fault::kUnreachable && outcome.culprit != kNoNode) picker.note_cut(node, outcome.culprit);

  // A broken link may heal, so it gets more tries than a broken disk.
  constexpr unsigned kFailureLimit = 30;
  failures += fault == Fault::kUnreachable || fault == Fault::kStale ? 1 : 5;
  if (failure.empty() && (fault == Fault::kBadInput || failures >= kFailureLimit))
    failure = outcome.error->what();
}

}  // namespace prefixsort
