#pragma once

#include "client/block_stream.h"
#include "delta/layered_page.h"
#include "delta/removals.h"

namespace prefixsort {

// A cursor over some of a table's keys. It checks the count and digest of each range that it reads whole,
// and throws rather than end early. Entries carry no LCPs, and a key that two slices share comes twice.
// Every read of a table passes through here, so this is where keys that are taken down are left out.
class TableCursor {
 public:
  TableCursor(OpenTable& table, ReadOptions options);

  bool next();
  const Entry& entry() const { return entry_; }
  const Totals& hidden() const { return hidden_; }  // what it has left out so far

 private:
  bool next_batch();
  void check_range();

  OpenTable& table_;
  std::optional<HiddenKeyMatcher> taken_down_;
  Totals hidden_;
  BlockStream stream_;
  Batch batch_;
  PageCursor blocks_;
  Entry entry_;
  bool before_from_ = false;
  Totals range_totals_;
};

}  // namespace prefixsort
