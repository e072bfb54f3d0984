#include "http/cdx_pages.h"

#include "client/copy_call.h"
#include "client/table_cursor.h"

namespace prefixsort {
namespace {

// How many of the range's keys are below this one. A spread copy cannot tell, so this waits for a segment.
uint64_t keys_below(OpenTable& table, size_t range, const std::string& key) {
  pb::Request request;
  request.mutable_read_blocks()->set_key(key);
  request.mutable_read_blocks()->set_to(key);
  uint64_t below = 0;
  // The reply starts with the first key that is not below, or with the last key if all are.
  const auto accept = [&](const std::string& reply) {
    PageCursor first(Page::verified(reply), KeyModel::none());
    if (!first.next()) fail(Fault::kCorrupt, "its copy ends too early");
    below = first.ordinal() + (first.entry().key < key ? first.entry().count : 0);
  };
  CopyCall call(table, range, std::move(request));
  call.start_waiting();
  do {
    table.note_step(range, true);
  } while (!call.poll(accept));
  return below;
}

// Drops the spans in which all keys are taken down, and returns where to start in the first of the others.
std::string skip_hidden(OpenTable& table, const KeyBounds& bounds, std::vector<OrdinalSpan>& spans) {
  if (table.taken_down().empty()) return bounds.from;
  for (; !spans.empty(); spans.erase(spans.begin())) {
    TableCursor shown(table, {.slices = {spans.front()}, .bounds = bounds});
    if (shown.next()) return std::string(shown.entry().key);
  }
  return {};
}

}  // namespace

CdxPages::CdxPages(OpenTable& table, const KeyBounds& bounds, uint64_t page_blocks)
    : page_lines_(page_blocks * kBlockLines) {
  if (bounds.is_empty() || table.ranges() == 0) return;
  spans_ = table.everything();
  const std::string from = skip_hidden(table, bounds, spans_);
  if (spans_.empty()) return;
  spans_.front().begin = keys_below(table, spans_.front().range, from);
  if (bounds.to) spans_.back().end = keys_below(table, spans_.back().range, *bounds.to);
  for (const OrdinalSpan& span : spans_) lines_ += span.end - span.begin;
}

std::vector<OrdinalSpan> CdxPages::page(uint64_t number) const {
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
