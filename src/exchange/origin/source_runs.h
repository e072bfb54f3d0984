#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "exchange/key_record.h"
#include "exchange/planning/plan.h"
#include "format/key_file.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// The open runs of one source.
using SourceRuns = std::vector<std::unique_ptr<KeyFile>>;

// For each run, the blocks that may hold keys within the bounds. Their first reads go to the disk together.
inline std::vector<BlockReader> blocks_within(const SourceRuns& runs, const Bounds& bounds) {
  std::vector<BlockReader> readers;
  readers.reserve(runs.size());
  for (const auto& run : runs) readers.emplace_back(*run, bounds.from, bounds.to);
  BlockReader::start_all(readers);
  return readers;
}

// A cursor over a *slice*: one source's keys in one range. The runs are merged as they are read, so no
// pass over all of them stands between sorting and sending.
class SliceCursor {
 public:
  SliceCursor(const SourceRuns& runs, const Bounds& bounds)
      : cursors_(open(runs, bounds)), merged_(pointers_to(cursors_)) {
    if (bounds.to) to_.emplace(*bounds.to);
  }

  // Must not be called again once it has said no.
  [[gnu::always_inline]] bool next() {
    return merged_.next() && !(to_ && to_->is_reached_by(merged_.entry()));
  }
  const Entry& entry() const { return merged_.entry(); }

 private:
  struct RunCursor {
    [[gnu::always_inline]] bool next() { return std::exchange(started, true) ? keys.next() : found; }
    const Entry& entry() const { return keys.entry(); }

    KeyFileCursor keys;
    bool found = false;
    bool started = false;
  };

  static std::vector<RunCursor> open(const SourceRuns& runs, const Bounds& bounds) {
    std::vector<RunCursor> cursors;
    cursors.reserve(runs.size());
    for (BlockReader& blocks : blocks_within(runs, bounds)) {
      RunCursor& cursor = cursors.emplace_back(KeyFileCursor(std::move(blocks)));
      cursor.found = cursor.keys.seek(KeyBound(bounds.from));
    }
    return cursors;
  }

  std::vector<RunCursor> cursors_;
  MergedCursor<RunCursor> merged_;
  std::optional<KeyBound> to_;
};

// Calls `visit(entry, prefix)` until it returns false, with the distinguishing prefix that each entry has
// among the cursor's keys. That needs the next entry's LCP, so the visit runs one entry behind.
template <typename Cursor, typename Visit>
void for_each_with_prefix(Cursor& cursor, Visit visit) {
  KeyBuffer key;
  for (bool more = cursor.next(); more;) {
    Entry entry = cursor.entry();
    key.advance(entry.lcp, entry.key.substr(entry.lcp));
    entry.key = key.view();
    more = cursor.next();
    const size_t lcp = std::max(entry.lcp, more ? cursor.entry().lcp : 0);
    if (!visit(entry, distinguishing_prefix(entry.key.size(), entry.count, lcp))) return;
  }
}

}  // namespace prefixsort
