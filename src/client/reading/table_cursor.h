#pragma once

#include "client/reading/block_stream.h"
#include "delta/removals.h"

namespace prefixsort {

// A cursor over the wanted keys of one batch at a time. Batches come in order, but some may be missing.
// Every read of a table passes through here, so this is where keys that are taken down are left out.
class BatchCursor {
 public:
  BatchCursor(const OpenTable& table, bool as_stored);

  // Moves on to the stream's next batch, if it has one.
  bool load(BlockStream& stream);
  bool next();
  const Entry& entry() const { return entry_; }  // it carries no LCP

  size_t page_bytes() const { return batch_.page.size(); }
  size_t range() const { return batch_.slice.range; }
  Totals take_totals() { return std::exchange(totals_, {}); }  // since the last call, hidden keys included
  const Totals& hidden() const { return hidden_; }             // what it has left out so far

 private:
  const HiddenKeys* hidden_keys_ = nullptr;
  std::optional<HiddenKeyMatcher> taken_down_;
  Batch batch_;
  std::optional<PageCursor> page_;
  const std::string* to_ = nullptr;  // if the batch may pass it
  bool before_from_ = false;
  bool has_passed_bound_ = false;
  Entry entry_;
  Totals totals_;
  Totals hidden_;
};

// Checks the count and digest of each range that is read whole.
class RangeCheck {
 public:
  explicit RangeCheck(const OpenTable& table) : table_(table) {}

  // Takes each batch in order, once it has been read. Throws kCorrupt.
  void add(BatchCursor& batch);
  const Totals& totals() const { return all_; }

 private:
  const OpenTable& table_;
  size_t range_ = 0;
  Totals of_range_;
  Totals all_;
};

// A cursor over some of a table's keys. It checks each range that it reads whole, and throws rather than end
// early. Entries carry no LCPs, and a key that two slices share comes twice.
class TableCursor {
 public:
  TableCursor(OpenTable& table, ReadOptions options)
      : batch_(table, options.as_stored), check_(table), stream_(table, std::move(options)) {}

  bool next() { return batch_.next() || next_batch(); }
  const Entry& entry() const { return batch_.entry(); }
  const Totals& hidden() const { return batch_.hidden(); }
  // A key is held as sent, unpacked and put together.
  size_t held_bytes() const { return batch_.page_bytes() + (2 * entry().key.size()); }
  const Totals& stored() const { return check_.totals(); }  // once it has ended; with the hidden keys

 private:
  bool next_batch();

  BatchCursor batch_;
  RangeCheck check_;
  BlockStream stream_;
};

}  // namespace prefixsort
