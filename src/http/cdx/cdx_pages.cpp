#include "http/cdx/cdx_pages.h"

namespace prefixsort {
namespace {

// Drops the spans in which all keys are taken down, and returns where to start in the first of the others.
std::string skip_hidden(OpenTable& table, const HiddenKeys& taken_down, const KeyBounds& bounds,
                        std::vector<OrdinalSpan>& spans) {
  if (taken_down.empty()) return bounds.from;
  for (HiddenKeyMatcher hidden(taken_down, bounds.from); !spans.empty(); spans.erase(spans.begin())) {
    for (TableCursor keys(table, {.slices = {spans.front()}, .bounds = bounds, .as_stored = true});
         keys.next();)
      if (!hidden.matches(keys.entry().key)) return std::string(keys.entry().key);
  }
  return {};
}

}  // namespace

CdxPages::CdxPages(TableSet& tables, const KeyBounds& bounds, uint64_t page_blocks)
    : bounds_(bounds), page_lines_(page_blocks * kBlockLines) {
  if (bounds.is_empty()) return;
  for (TableSet::Member* one : tables.members()) {
    std::vector<OrdinalSpan> spans = one->table.everything();
    const std::string from = skip_hidden(one->table, tables.head().taken_down(), bounds, spans);
    TableSeeker::Trimmed lines = one->seeker.trim(std::move(spans), {from, bounds.to});
    if (lines.keys <= lines_) continue;
    lines_ = lines.keys;
    spans_ = std::move(lines.spans);
    if (tables.is_view()) largest_ = &one->seeker;
  }
}

ReadOptions CdxPages::page(uint64_t number) const {
  if (largest_ == nullptr) return {.slices = slices_of(number)};
  const auto first_key = [&](uint64_t page) {
    const OrdinalSpan first = slices_of(page).front();
    return std::max(bounds_.from, largest_->key_at(first.range, first.begin));
  };
  return {.bounds = {number == 0 ? bounds_.from : first_key(number),
                     number + 1 == count() ? bounds_.to : first_key(number + 1)}};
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
