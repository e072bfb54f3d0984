#pragma once

#include "client/reading/read_lines.h"
#include "client/tables.h"

namespace prefixsort {

// The keys of a table that meet all of these.
struct Selection {
  std::optional<uint64_t> part;
  std::string prefix;
  KeyBounds bounds;
  uint64_t limit = UINT64_MAX;  // only the first so many
  bool as_stored = false;       // with those that are taken down; not for a view
};

// An open table or view, and a selection of its keys.
class TableRead {
 public:
  TableRead(ClusterClient& client, const std::string& name, const Selection& selection,
            TableSet::Options options = {});

  const pb::TableSummary& summary() const { return tables_.summary(); }
  // Of the part, or else of the table.
  uint64_t most_bytes() const { return part_ ? part_->bytes : summary().totals().bytes(); }
  TakedownWatches takedown_watches() const { return tables_.takedown_watches(); }
  // See `read_lines`.
  void write_lines(const WriteLines& write, size_t threads = 1) {
    read_lines(tables_, options_, write, threads, limit_);
  }

 private:
  TableSet tables_;
  std::optional<Part> part_;
  ReadOptions options_;
  uint64_t limit_;
};

}  // namespace prefixsort
