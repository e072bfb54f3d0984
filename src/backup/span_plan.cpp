#include "backup/span_plan.h"

#include <algorithm>
#include <ranges>

namespace prefixsort {
namespace {

bool exceeds(const pb::BackupSpan& span, uint64_t amount, uint64_t least_limit) {
  constexpr uint64_t kSteps = 1021;
  return amount > least_limit + (least_limit * (span.top().chain() % kSteps) / kSteps);
}

auto ranges_between(const pb::TableView& table, uint32_t begin, uint32_t end) {
  const auto find = [&](uint32_t at) {
    return std::ranges::lower_bound(table.ranges(), at, {}, &pb::RangeView::range);
  };
  return std::ranges::subrange(find(begin), find(end));
}

}  // namespace

bool has_lost_most(const pb::BackupSpan& span) {
  return exceeds(span, span.removed_keys(), span.totals().keys() / 2);
}

pb::TableView TableRanges::within(const Bounds& bounds) const {
  pb::TableView view;
  *view.mutable_summary() = table_.summary();
  *view.mutable_layout() = table_.layout();
  const auto [first, last] = splitters_.ranges_within(bounds.from, bounds.to);
  KeyList between;
  for (const pb::RangeView& range : ranges_between(table_, first, last + 1)) {
    if (!view.ranges().empty()) between.add(splitters_.key(range.range() - 1), 0);
    *view.add_ranges() = range;
  }
  view.set_splitters(between.stored());
  return view;
}

bool TableRanges::is_one_range(const Bounds& bounds) const {
  const Bounds range = Bounds::of_range(splitters_, splitters_.ranges_within(bounds.from, bounds.to).first);
  return range.from == bounds.from && range.to == bounds.to;
}

// From the first range that lies wholly within the bounds, up to the first that does not.
std::pair<uint32_t, uint32_t> TableRanges::whole_within(const Bounds& bounds) const {
  const auto [first, last] = splitters_.ranges_within(bounds.from, bounds.to);
  const uint32_t begin = Bounds::of_range(splitters_, first).from == bounds.from ? first : first + 1;
  return {begin, std::max(begin, Bounds::of_range(splitters_, last).to == bounds.to ? last + 1 : last)};
}

bool TableRanges::is_worn_out(const pb::BackupSpan& span, const Bounds& bounds) const {
  constexpr uint64_t kCursorsBytes = 8 << 20;  // 64 pieces, unless keys are long
  const auto [begin, end] = whole_within(bounds);
  uint64_t text_bytes = 0;
  for (const pb::RangeView& range : ranges_between(table_, begin, end)) text_bytes += range.totals().bytes();
  return !span.has_top() || exceeds(span, span.cursor_bytes(), kCursorsBytes) ||
         (end > begin + 1 && exceeds(span, text_bytes, 2 * span.text_bytes()));
}

// A part of a range at either end goes with the whole one beside it.
void TableRanges::cut(Bounds bounds, std::vector<PlannedSpan>& spans) const {
  const auto [begin, end] = whole_within(bounds);
  for (uint32_t range = begin; range + 1 < end; ++range) {
    const std::string splitter = splitters_.key(range);
    spans.push_back({{std::exchange(bounds.from, splitter), splitter}});
  }
  spans.push_back({std::move(bounds)});
}

std::vector<PlannedSpan> TableRanges::plan(const pb::BackupSpans& before) const {
  std::vector<PlannedSpan> spans;
  std::optional<std::string> from = "";  // of the keys that are not yet planned
  for (int at = 0; at < before.spans_size(); ++at) {
    Bounds bounds{before.spans(at).from()};
    if (at + 1 < before.spans_size()) bounds.to = before.spans(at + 1).from();
    if (is_worn_out(before.spans(at), bounds)) continue;
    if (from && from != bounds.from) cut({*from, bounds.from}, spans);
    from = bounds.to;
    spans.push_back({bounds, &before.spans(at)});
  }
  if (from) cut({*from}, spans);
  return spans;
}

}  // namespace prefixsort
