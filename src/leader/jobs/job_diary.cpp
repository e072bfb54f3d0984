#include "leader/jobs/job_diary.h"

#include "protocol/timing.h"

namespace prefixsort {
namespace {

template <typename Key>
std::pair<Key, int64_t> longest(const std::map<Key, int64_t>& times_ms) {
  if (times_ms.empty()) return {};
  return *std::ranges::max_element(times_ms, {}, [](const auto& entry) { return entry.second; });
}

}  // namespace

void JobDiary::look() {
  constexpr size_t kMostWaits = 64;
  if (job_.now_ms() - looked_ms_ < 2 * survey_ms(job_.nodes())) return;
  const int64_t passed_ms = job_.now_ms() - std::exchange(looked_ms_, job_.now_ms());
  pb::JobView view;
  machine_.describe_progress(view);
  stragglers_.insert(view.stragglers().begin(), view.stragglers().end());
  if (view.bottleneck() != pb::BOTTLENECK_NONE) limited_ms_[view.bottleneck()] += passed_ms;
  const std::string& wait = view.waiting_for();
  if (!wait.empty() && (waited_ms_.size() < kMostWaits || waited_ms_.contains(wait)))
    waited_ms_[wait] += passed_ms;
}

// An open source is listed before its sort has ended, and is synced only afterwards.
void JobDiary::follow(NodeCommand& command) {
  const pb::Request& request = command.request;
  const bool sorts = request.has_sort_splits() || request.has_sync_source();
  if (!sorts && !request.has_run_range()) return;
  Span& span = sorts ? spans_[command.node].sorting : spans_[command.node].ranges;
  if (span.begin_ms < 0) span.begin_ms = job_.age_ms();
  command.settled = [this, &span, settled = std::move(command.settled)](const Outcome& outcome) {
    span.end_ms = job_.age_ms();
    settled(outcome);
  };
}

void JobDiary::write(pb::Report& report) const {
  if (!job_.inherited) report.set_started_ms(std::max<int64_t>(1, started_ms_));
  const auto add = [&](const Span& span, auto& times_ms) {
    if (span.begin_ms < 0) return;
    for (const int64_t ms : {span.begin_ms, span.end_ms < 0 ? job_.age_ms() : span.end_ms})
      times_ms.Add(static_cast<uint32_t>(ms));
  };
  for (const auto& [node, spans] : spans_) {
    pb::Report::NodeTimes& times = *report.add_node_times();
    times.set_node(node);
    add(spans.sorting, *times.mutable_sorting_ms());
    add(spans.ranges, *times.mutable_ranges_ms());
    const int64_t begin_ms = spans.sorting.begin_ms;
    if (!job_.inherited && begin_ms >= 0 && (report.listed_ms() == 0 || begin_ms < report.listed_ms()))
      report.set_listed_ms(std::max<int64_t>(1, begin_ms));
  }
  report.mutable_stragglers()->Assign(stragglers_.begin(), stragglers_.end());
  report.set_bottleneck(longest(limited_ms_).first);
  report.set_longest_wait(longest(waited_ms_).first);
  report.set_longest_wait_ms(longest(waited_ms_).second);
}

}  // namespace prefixsort
