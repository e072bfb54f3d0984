#include "client/reading/table_cursor.h"

#include "protocol/ids.h"

namespace prefixsort {

BatchCursor::BatchCursor(const OpenTable& table, bool as_stored) {
  if (!as_stored && !table.taken_down().empty()) hidden_keys_ = &table.taken_down();
}

bool BatchCursor::load(BlockStream& stream) {
  // With long keys each of these is large, so they go before the next come.
  page_.reset();
  std::string().swap(batch_.page);
  if (has_passed_bound_ || !stream.next(batch_)) return false;
  page_.emplace(Page(batch_.page), std::move(batch_.model));
  const std::optional<std::string>& to = stream.bounds().to;
  to_ = to && batch_.may_pass_bound ? &*to : nullptr;
  before_from_ = true;
  if (hidden_keys_ != nullptr && !taken_down_) taken_down_.emplace(*hidden_keys_, stream.bounds().from);
  return true;
}

bool BatchCursor::next() {
  while (page_ && page_->next() && page_->ordinal() < batch_.slice.end) {
    const Entry& stored = page_->entry();
    const uint64_t begin = std::max(page_->ordinal(), batch_.slice.begin);
    const uint64_t end = std::min(page_->ordinal() + stored.count, batch_.slice.end);
    if (begin >= end || (before_from_ && stored.key < batch_.from)) continue;
    before_from_ = false;
    has_passed_bound_ = to_ != nullptr && stored.key >= *to_;
    if (has_passed_bound_) return false;
    // In this order, the key's two words are not reloaded as one vector just after they were stored.
    totals_.add(stored.key, end - begin);
    if (taken_down_ && taken_down_->matches(stored.key)) [[unlikely]] {
      hidden_.add(stored.key, end - begin);
      continue;
    }
    entry_ = {stored.key, 0, end - begin};
    return true;
  }
  return false;
}

// Batches are known to follow on from one another, so a range read whole always reaches its count.
void RangeCheck::add(BatchCursor& batch) {
  const Totals read = batch.take_totals();
  if (read.keys == 0) return;
  if (std::exchange(range_, batch.range()) != batch.range()) of_range_ = {};
  of_range_ += read;
  all_ += read;
  const Totals committed = to_totals(table_.range(range_).totals());
  if (of_range_.keys == committed.keys && of_range_ != committed)
    fail(Fault::kCorrupt, "the keys of {} do not match the digest that was committed",
         table_.describe(range_));
}

bool TableCursor::next_batch() {
  do {
    check_.add(batch_);
    if (!batch_.load(stream_)) return false;
  } while (!batch_.next());
  return true;
}

}  // namespace prefixsort
