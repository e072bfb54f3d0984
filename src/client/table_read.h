#pragma once

#include "client/table_cursor.h"
#include "client/tables.h"

namespace prefixsort {

// The keys of a table that meet all of these.
struct Selection {
  std::optional<uint64_t> part;
  std::string prefix;
  KeyBounds bounds;
  uint64_t limit = UINT64_MAX;  // only the first so many
};

// An open table, and a cursor over the selected keys.
class TableRead {
 public:
  TableRead(ClusterClient& client, const std::string& name, const Selection& selection,
            ReadWatcher watcher = {});

  const pb::TableSummary& summary() const { return table_.summary(); }
  // Of the part, or else of the table.
  uint64_t most_bytes() const { return part_ ? part_->bytes : summary().totals().bytes(); }
  // Hands over the keys as lines, in small pieces however long a key is and however often it repeats.
  void write_lines(const std::function<void(std::string_view)>& write);

 private:
  OpenTable table_;
  std::optional<Part> part_;
  TableCursor cursor_;
  uint64_t lines_left_;
};

}  // namespace prefixsort
