#include "backup/span_plan.h"

#include <algorithm>
#include <ranges>

#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr uint64_t kCursorsBytes = 7 << 20;  // 56 pieces, unless keys are long
constexpr double kMostWear = 1.5;

// The amount, as a share of the chain's own limit.
double share_of_limit(const pb::BackupSpan& span, uint64_t amount, uint64_t least_limit) {
  constexpr uint64_t kSteps = 1021;
  const uint64_t limit = least_limit + (least_limit * (span.top().chain() % kSteps) / kSteps);
  return static_cast<double>(amount) / static_cast<double>(std::max<uint64_t>(limit, 1));
}

double loss(const pb::BackupSpan& span, uint64_t removed_keys) {
  return share_of_limit(span, removed_keys, span.totals().keys() / 2);
}

auto ranges_between(const pb::TableView& table, uint32_t begin, uint32_t end) {
  const auto find = [&](uint32_t at) {
    return std::ranges::lower_bound(table.ranges(), at, {}, &pb::RangeView::range);
  };
  return std::ranges::subrange(find(begin), find(end));
}

}  // namespace

KeyList splitters_of(const pb::BackupSpans& list) {
  KeyList splitters;
  for (std::string from; const pb::BackupSpan& span : list.spans() | std::views::drop(1)) {
    from.resize(span.shared_bytes());
    splitters.add(from += span.from(), 0);
  }
  return splitters;
}

void add_to_list(pb::BackupSpan span, const std::string& from, std::string& last, pb::BackupSpans& list) {
  span.set_shared_bytes(common_prefix(std::string_view(last), std::string_view(from)));
  span.set_from(from.substr(span.shared_bytes()));
  last = from;
  *list.add_spans() = std::move(span);
}

void SpanPlan::add(std::string_view from, const pb::BackupSpan* goes_on) {
  if (!before.empty()) splitters.add(from, 0);
  before.push_back(goes_on);
}

bool loses_most(const pb::BackupSpan& span, uint64_t removed_keys) { return loss(span, removed_keys) > 1; }

bool is_far_too_long(const pb::BackupSpan& span) {
  return share_of_limit(span, span.cursor_bytes(), kCursorsBytes) > kMostWear;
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

// Above 1, the chain is worn out: it is too long, or has lost or gained too many keys.
double TableRanges::wear(const pb::BackupSpan& span, const Bounds& bounds) const {
  const auto [begin, end] = whole_within(bounds);
  uint64_t text_bytes = 0;
  for (const pb::RangeView& range : ranges_between(table_, begin, end)) text_bytes += range.totals().bytes();
  return std::max({share_of_limit(span, span.cursor_bytes(), kCursorsBytes), loss(span, span.removed_keys()),
                   end > begin + 1 ? share_of_limit(span, text_bytes, 2 * span.text_bytes()) : 0});
}

// The most worn goes first, even if it alone is over the allowance.
std::vector<bool> TableRanges::choose_restarts(const pb::BackupSpans& before,
                                               const KeyList& splitters) const {
  constexpr uint64_t kTurns = 100;
  std::vector<bool> restarts(before.spans_size());
  std::vector<std::pair<double, int>> worn;
  uint64_t all_bytes = 0;
  for (int at = 0; at < before.spans_size(); ++at) {
    const pb::BackupSpan& span = before.spans(at);
    all_bytes += span.totals().bytes();
    restarts[at] = !span.has_top();
    if (span.has_top()) worn.emplace_back(wear(span, Bounds::of_range(splitters, at)), at);
  }
  std::ranges::sort(worn, std::greater());
  for (uint64_t bytes = 0; const auto& [share, at] : worn) {
    const bool is_first = bytes == 0;
    bytes += before.spans(at).totals().bytes();
    restarts[at] = share > kMostWear || (share > 1 && (is_first || bytes <= all_bytes / kTurns));
  }
  join_slight_spans(before, splitters, restarts);
  return restarts;
}

// Each span becomes a range in a restore, so there must never be many more than the table has.
void TableRanges::join_slight_spans(const pb::BackupSpans& before, const KeyList& splitters,
                                    std::vector<bool>& restarts) const {
  constexpr uint64_t kShare = 4;
  const uint64_t most_bytes = table_.summary().totals().bytes() / std::max(1, table_.ranges_size()) / kShare;
  for (int begin = 0, end = 0; begin < before.spans_size(); begin = ++end) {
    while (end < before.spans_size() && before.spans(end).totals().bytes() <= most_bytes) ++end;
    if (end == begin) continue;
    SpanPlan joined;
    cut({Bounds::of_range(splitters, begin).from, Bounds::of_range(splitters, end - 1).to}, joined);
    if (2 * std::ssize(joined) <= end - begin)
      std::fill(restarts.begin() + begin, restarts.begin() + end, true);
  }
}

// An empty range, or a part of one at either end, goes with the whole one beside it.
void TableRanges::cut(const Bounds& bounds, SpanPlan& spans) const {
  const auto [begin, end] = whole_within(bounds);
  spans.add(bounds.from);
  for (const pb::RangeView& range : ranges_between(table_, begin, end) | std::views::drop(1))
    spans.add(splitters_.key(range.range() - 1));
}

SpanPlan TableRanges::plan(const pb::BackupSpans& before) const {
  SpanPlan spans;
  std::optional<std::string> from = "";  // of the keys that are not yet planned
  const KeyList splitters = splitters_of(before);
  const std::vector<bool> restarts = choose_restarts(before, splitters);
  for (int at = 0; at < before.spans_size(); ++at) {
    if (restarts[at]) continue;
    const Bounds bounds = Bounds::of_range(splitters, at);
    if (from && from != bounds.from) cut({*from, bounds.from}, spans);
    from = bounds.to;
    spans.add(bounds.from, &before.spans(at));
  }
  if (from) cut({*from}, spans);
  return spans;
}

}  // namespace prefixsort
