#pragma once

#include <set>

#include "delta/marks.h"
#include "exchange/origin/source_runs.h"
#include "input/line_reader.h"
#include "load/store_chunks.h"

namespace prefixsort {

// These two refuse what would silently remove too much or too little. `take` gets whole lines.
void check_prefix(const std::string& prefix);
void read_list(InputPiece list, const LineReaderOptions& reading,
               const std::function<void(std::string_view lines)>& take);

// Lists of keys to remove, and prefixes, read once and sorted. They are identified by a digest, so that the
// next job can tell that it has the same.
class RemovalLists {
 public:
  struct Options {
    Path scratch;
    LineReaderOptions reading;
    uint64_t memory_bytes = 256 << 20;  // for the sort
  };
  RemovalLists(const InputPieces& keys, const std::vector<std::string>& prefixes, const Options& options);

  bool empty() const { return keys_.empty() && prefixes_.empty(); }
  const std::string& digest() const { return digest_; }
  // Whether a merge into this table should send each key only to the holders of its range.
  bool goes_by_range(const pb::TableSummary& table) const;
  bool is_long() const;  // enough for that, in a table that is large enough
  // The prefixes and then the keys. With the view of a table, which has its splitters, chunks of keys end
  // where its ranges do, and ask for those ranges' holders. This must outlive the result.
  ChunkSource chunks(pb::TableView table) const;
  // Their marks, cut short once those take over `most_bytes`.
  MarkSteps marks(const std::string& secret, uint64_t most_bytes) const;

 private:
  Path scratch_;
  std::set<std::string> prefixes_;
  SourceRuns keys_;
  Totals totals_;  // of the lists' lines
  std::string digest_;
  std::string inner_cr_;  // see pb::Chunk
};

}  // namespace prefixsort
