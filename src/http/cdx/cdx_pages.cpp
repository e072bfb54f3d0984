#include "http/cdx/cdx_pages.h"

namespace prefixsort {
namespace {

bool shows_any(OpenTable& table, const HiddenKeys& taken_down, const KeyBounds& bounds) {
  HiddenKeyMatcher hidden(taken_down, bounds.from);
  for (TableCursor keys(table, {.slices = table.everything(), .bounds = bounds, .as_stored = true});
       keys.next();)
    if (!hidden.matches(keys.entry().key)) return true;
  return false;
}

}  // namespace

CdxPages::CdxPages(TableSet& tables, const KeyBounds& bounds, uint64_t page_blocks)
    : bounds_(bounds), page_lines_(page_blocks * kBlockLines) {
  if (bounds.is_empty()) return;
  for (TableSet::Member* one : tables.members()) {
    const HiddenKeys& taken_down = tables.head().taken_down();
    if (!taken_down.empty() && !shows_any(one->table, taken_down, bounds)) continue;
    TableSeeker::Trimmed lines = one->seeker.trim(one->table.everything(), bounds);
    if (lines.keys <= lines_) continue;
    lines_ = lines.keys;
    spans_ = std::move(lines.spans);
    largest_ = &one->seeker;
  }
}

KeyBounds CdxPages::bounds_of(uint64_t number) const {
  const auto first_key = [&](uint64_t page) {
    const OrdinalSpan first = slices_of(page).front();
    return std::max(bounds_.from, largest_->key_at(first.range, first.begin));
  };
  return {number == 0 ? bounds_.from : first_key(number),
          number + 1 == count() ? bounds_.to : first_key(number + 1)};
}

std::vector<OrdinalSpan> CdxPages::slices_of(uint64_t number) const {
  std::vector<OrdinalSpan> slices;
  uint64_t to_skip = number * page_lines_;
  uint64_t to_take = page_lines_;
  for (OrdinalSpan span : spans_) {
    const uint64_t skipped = std::min(to_skip, span.end - span.begin);
    to_skip -= skipped;
    span.begin += skipped;
    span.end = std::min(span.end, span.begin + to_take);
    to_take -= span.end - span.begin;
    if (span.begin < span.end) slices.push_back(span);
  }
  return slices;
}

}  // namespace prefixsort
