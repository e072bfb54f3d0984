#pragma once

#include "client/block_stream.h"
#include "format/key_block.h"
#include "strings/sort_keys.h"

namespace prefixsort {

// A cursor over some of a table's keys. It checks the count and digest of each range that it reads whole,
// and throws rather than end early. Entries carry no LCPs, and a key that two slices share comes twice.
class TableCursor {
 public:
  TableCursor(OpenTable& table, ReadOptions options);

  bool next();
  const Entry& entry() const { return entry_; }

  using Write = std::function<void(std::string_view)>;
  // Hands over the remaining keys as lines, in pieces of bounded size however often a key repeats.
  void write_lines(const Write& write);

 private:
  bool advance();
  void add_up_lines();
  bool next_batch();
  void check_range();

  OpenTable& table_;
  BlockStream stream_;
  Batch batch_;
  BlockCursor blocks_{{}};
  Entry entry_;
  bool before_from_ = false;
  Totals range_totals_;
  std::string lines_;
  std::vector<KeyRef> unadded_;  // in `lines_`; hashing many at once is quicker
};

}  // namespace prefixsort
