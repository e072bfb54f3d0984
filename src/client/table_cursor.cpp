#include "client/table_cursor.h"

#include "protocol/ids.h"

namespace prefixsort {

TableCursor::TableCursor(OpenTable& table, ReadOptions options)
    : table_(table),
      taken_down_(options.as_stored || table.taken_down().empty()
                      ? std::nullopt
                      : std::make_optional<HiddenKeyMatcher>(table.taken_down())),
      stream_(table, std::move(options)) {}

bool TableCursor::next() {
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
    if (batch_.may_pass_bound && stored.key >= stream_.bounds().to) return false;
    // In this order, the key's two words are not reloaded as one vector just after they were stored.
    range_totals_.add(stored.key, end - begin);
    if (taken_down_ && taken_down_->matches(stored.key)) [[unlikely]] {
      hidden_.add(stored.key, end - begin);
      continue;
    }
    entry_ = {stored.key, 0, end - begin};
    return true;
  }
}

bool TableCursor::next_batch() {
  if (range_totals_.keys > 0) check_range();
  const size_t range = batch_.slice.range;
  // With long keys each of these is large, so they go before the next come.
  blocks_ = PageCursor();
  std::string().swap(batch_.blocks);
  const bool more = stream_.next(batch_);
  if (batch_.slice.range != range) range_totals_ = {};
  before_from_ = true;
  if (more) blocks_ = PageCursor(batch_.blocks);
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
