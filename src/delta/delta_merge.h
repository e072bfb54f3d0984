#pragma once

#include "delta/removed_spans.h"
#include "strings/pair_merge.h"

namespace prefixsort {

// Applies one delta to a cursor over its parent.
class DeltaMerge {
 public:
  // The parent's next entry is at `parent_ordinal`.
  DeltaMerge(SpanReader removed, uint64_t parent_ordinal)
      : removed_(std::move(removed)), removed_keys_(removed_.removed_below(parent_ordinal)) {}

  // Below the parent's next entry.
  uint64_t removed_keys() const { return removed_keys_; }

  // Takes the same two cursors each time.
  template <typename Parent, typename Added>
  [[gnu::always_inline]] bool next(Parent& parent, Added& added, Entry& entry) {
    while (merge_.next(parent, added)) {
      uint64_t count = merge_.in_right() ? added.entry().count : 0;
      if (merge_.in_left()) {
        const uint64_t held = parent.entry().count;
        const uint64_t removed = removed_.removed_below(parent.ordinal() + held);
        count += held - (removed - std::exchange(removed_keys_, removed));
      }
      lcp_.pass(merge_.lcp());
      if (count == 0) continue;
      entry = {merge_.key(), lcp_.take(), count};
      return true;
    }
    return false;
  }

 private:
  SpanReader removed_;
  uint64_t removed_keys_;
  PairMerge merge_;
  SkippingLcp lcp_;
};

}  // namespace prefixsort
