#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "exchange/key_record.h"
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
      : cursors_(open(runs, bounds.from)), merged_(pointers_to(cursors_)) {
    if (bounds.to) to_.emplace(*bounds.to);
  }

  // Must not be called again once it has said no.
  [[gnu::always_inline]] bool next() {
    return merged_.next() && !(to_ && to_->is_reached_by(merged_.entry()));
  }
  const Entry& entry() const { return merged_.entry(); }

 private:
  // A bound may be as long as a key, so no run's cursor keeps a copy: each seeks at once, and none has an
  // end.
  class RunCursor {
   public:
    RunCursor(const KeyFile& run, std::string_view from) : keys_(run, from), found_(keys_.next()) {}
    [[gnu::always_inline]] bool next() { return std::exchange(started_, true) ? keys_.next() : found_; }
    const Entry& entry() const { return keys_.entry(); }

   private:
    KeyFileCursor keys_;
    bool found_;
    bool started_ = false;
  };

  static std::vector<RunCursor> open(const SourceRuns& runs, std::string_view from) {
    std::vector<RunCursor> cursors;
    cursors.reserve(runs.size());
    for (const auto& run : runs) cursors.emplace_back(*run, from);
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
