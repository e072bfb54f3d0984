#pragma once

#include <memory>

#include "delta/removed_spans.h"
#include "strings/pair_merge.h"

namespace prefixsort {

// Applies a stack of deltas to a cursor over the whole file below them. The deltas' keys, which are few, are
// merged with one another first. So a key that no delta touches takes one step, however many there are.
template <typename Keys>
class DeltaMerge {
 public:
  bool has_deltas() const { return top_.delta != nullptr; }

  // Puts a delta on top, whose parent's next key is at `parent_ordinal`. Returns how many keys it removes
  // below that.
  uint64_t push(Keys added, SpanReader removed, uint64_t parent_ordinal) {
    const uint64_t removed_keys = removed.removed_below(parent_ordinal);
    top_.delta = std::make_unique<Delta>(
        Delta{std::move(top_), std::move(added), std::move(removed), parent_ordinal, removed_keys});
    return removed_keys;
  }

  // Takes the same cursor each time. After so many removed keys in a row it gives the last, with a count of
  // 0.
  [[gnu::always_inline]] bool next(Keys& whole, Entry& entry, uint64_t most_removed = UINT64_MAX) {
    while (merge_.next(whole, top_)) {
      uint64_t count = merge_.in_left() ? whole.entry().count : 0;
      if (merge_.in_right() || passed_ + count > untouched_) [[unlikely]] {
        untouched_ = UINT64_MAX;
        count = top_.apply(std::exchange(passed_, 0), count, merge_.in_right(), untouched_);
      } else {
        passed_ += count;
      }
      lcp_.pass(merge_.lcp());
      if (count == 0 && --most_removed > 0) continue;
      entry = {merge_.key(), lcp_.take(), count};
      return true;
    }
    return false;
  }

 private:
  struct Delta;

  // Some deltas, or none. It is a cursor over the keys that any of them adds.
  struct Stack {
    [[gnu::noinline]] bool next() {
      if (!delta || !delta->merge.next(delta->below, delta->added)) return false;
      current = {delta->merge.key(), delta->merge.lcp()};
      return true;
    }
    const Entry& entry() const { return current; }

    // Moves past `passed` untouched keys, and then one that the whole file has `count` times. Returns its
    // count above the stack. Lowers `untouched` to the distance from there to the next removal.
    uint64_t apply(uint64_t passed, uint64_t count, bool is_added, uint64_t& untouched) const {
      if (!delta) return count;
      count = delta->below.apply(passed, count, is_added && delta->merge.in_left(), untouched);
      delta->parent_ordinal += passed + count;
      const uint64_t removed_keys = delta->removed.removed_below(delta->parent_ordinal);
      count -= removed_keys - std::exchange(delta->removed_keys, removed_keys);
      untouched = std::min(untouched, delta->removed.kept_from(delta->parent_ordinal));
      return count + (is_added && delta->merge.in_right() ? delta->added.entry().count : 0);
    }

    std::unique_ptr<Delta> delta;
    Entry current;
  };

  struct Delta {
    Stack below;
    Keys added;
    SpanReader removed;
    uint64_t parent_ordinal;  // as of the last `apply`
    uint64_t removed_keys;    // below that
    PairMerge merge;
  };

  Stack top_;
  PairMerge merge_;
  SkippingLcp lcp_;
  uint64_t passed_ = 0;     // keys of the whole file since the last `apply`
  uint64_t untouched_ = 0;  // how many may pass before one is removed
};

}  // namespace prefixsort
