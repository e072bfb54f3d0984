#pragma once

#include <memory>
#include <vector>

#include "exchange/key_tape.h"
#include "exchange/plan.h"
#include "format/key_file.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// The open runs of one source.
using SourceRuns = std::vector<std::unique_ptr<KeyFile>>;

// A cursor over a *slice*: one source's keys in one range. The runs are merged as they are read, so no
// pass over all of them stands between sorting and sending.
class SliceCursor {
 public:
  SliceCursor(const SourceRuns& runs, const Bounds& bounds)
      : cursors_(open(runs, bounds)), merged_(pointers_to(cursors_)) {}

  bool next() { return merged_.next(); }
  const Entry& entry() const { return merged_.entry(); }

 private:
  static std::vector<KeyFileCursor> open(const SourceRuns& runs, const Bounds& bounds) {
    std::vector<KeyFileCursor> cursors;
    cursors.reserve(runs.size());
    for (const auto& run : runs) cursors.emplace_back(*run, bounds.from, bounds.to);
    return cursors;
  }

  std::vector<KeyFileCursor> cursors_;
  MergedCursor<KeyFileCursor> merged_;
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
