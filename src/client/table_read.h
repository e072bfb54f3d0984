#pragma once

#include "client/table_cursor.h"

namespace prefixsort {

// The keys of a table that meet all of these.
struct Selection {
  std::optional<uint64_t> part;
  std::string prefix;
  KeyBounds bounds;
};

// An open table, and a cursor over the selected keys.
class TableRead {
 public:
  TableRead(ClusterClient& client, const std::string& name, const Selection& selection);

  const pb::TableSummary& summary() const { return table_.summary(); }
  // Hands over the keys as lines, in pieces of bounded size however often a key repeats.
  void write_lines(const std::function<void(std::string_view)>& write);

 private:
  OpenTable table_;
  TableCursor cursor_;
};

}  // namespace prefixsort
