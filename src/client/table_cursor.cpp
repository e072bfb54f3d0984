#include "client/table_cursor.h"

#include "protocol/ids.h"
#include "sorter/line_scan.h"

namespace prefixsort {

TableCursor::TableCursor(OpenTable& table, ReadOptions options)
    : table_(table), stream_(table, std::move(options)) {}

[[gnu::always_inline]] inline bool TableCursor::advance() {
  for (;;) {
    if (!blocks_.next() || blocks_.ordinal() >= batch_.slice.end) [[unlikely]] {
      if (!next_batch()) return false;
      continue;
    }
    const Entry& stored = blocks_.entry();
    const uint64_t begin = std::max(blocks_.ordinal(), batch_.slice.begin);
    const uint64_t end = std::min(blocks_.ordinal() + stored.count, batch_.slice.end);
    if (begin >= end || (before_from_ && stored.key < batch_.from)) continue;
    before_from_ = false;
    if (batch_.reaches_bound && stored.key >= stream_.bounds().to) return false;
    // Word by word: loading both as one vector, just after they were stored, would stall.
    entry_ = {{stored.key.data(), stored.key.size()}, 0, end - begin};
    return true;
  }
}

bool TableCursor::next() {
  if (!advance()) return false;
  range_totals_.add(entry_.key, entry_.count);
  return true;
}

void TableCursor::write_lines(const Write& write) {
  constexpr size_t kPieceBytes = 64 << 10;
  lines_.resize(kPieceBytes);
  size_t used = 0;
  while (advance()) {
    const std::string_view key = entry_.key;
    if (entry_.count > 1) range_totals_.add(key, entry_.count - 1);
    for (uint64_t left = entry_.count; left > 0; --left) {
      if (used + key.size() >= lines_.size()) [[unlikely]] {
        add_up_lines();
        if (used > 0) write({lines_.data(), std::exchange(used, 0)});
        lines_.resize(std::max(lines_.size(), key.size() + 1));
      }
      if (left == 1) {
        KeyRef& place = unadded_.emplace_back();  // copying a finished one in would stall
        place.offset = static_cast<uint32_t>(used);
        place.length = static_cast<uint32_t>(key.size());
      }
      used += key.copy(&lines_[used], key.size());
      lines_[used++] = '\n';
    }
  }
  if (used > 0) write({lines_.data(), used});
}

void TableCursor::add_up_lines() {
  range_totals_ += add_up(lines_.data(), unadded_);
  unadded_.clear();
}

bool TableCursor::next_batch() {
  add_up_lines();
  if (range_totals_.keys > 0) check_range();
  const size_t range = batch_.slice.range;
  const bool more = stream_.next(batch_);
  if (batch_.slice.range != range) range_totals_ = {};
  before_from_ = true;
  blocks_ = BlockCursor(more ? std::string_view(batch_.blocks) : std::string_view());
  return more;
}

// Batches are known to follow on from one another, so a range read whole always reaches its count.
void TableCursor::check_range() {
  const Totals committed = to_totals(table_.range(batch_.slice.range).totals());
  if (range_totals_.keys == committed.keys && range_totals_ != committed) {
    fail(Fault::kCorrupt, "the keys of {} do not match the digest that was committed",
         table_.describe(batch_.slice.range));
  }
}

}  // namespace prefixsort
