#pragma once

#include "client/block_stream.h"
#include "delta/layered_page.h"

namespace prefixsort {

// A cursor over some of a table's keys. It checks the count and digest of each range that it reads whole,
// and throws rather than end early. Entries carry no LCPs, and a key that two slices share comes twice.
class TableCursor {
 public:
  TableCursor(OpenTable& table, ReadOptions options);

  bool next();
  const Entry& entry() const { return entry_; }

 private:
  bool next_batch();
  void check_range();

  OpenTable& table_;
  BlockStream stream_;
  Batch batch_;
  PageCursor blocks_;
  Entry entry_;
  bool before_from_ = false;
  Totals range_totals_;
};

}  // namespace prefixsort
