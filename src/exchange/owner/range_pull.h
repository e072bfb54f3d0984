#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "exchange/owner/kept_slices.h"
#include "exchange/owner/owner_slice.h"
#include "exchange/owner/segment_writer.h"
#include "exchange/planning/plan.h"

namespace prefixsort {

// An owner's work on one range: it orders the keys by their heads alone, and only then fetches the tails.
// If every slice came as whole keys, one merge does it all. All of it runs on spill buffers, so a range may
// be of any size.
class RangePull {
 public:
  // `kept` must be complete, and outlive this. `borrow` is called at most once, if the range would crowd the
  // budget.
  RangePull(SliceChannel& channel, KeptSlices& kept, SpillBudget& budget, Packing packing,
            std::function<MemoryLoan()> borrow = {});

  // Fetches more of the tied heads until the order is final. `bounds` must outlive this.
  void settle_order(const Bounds& bounds);
  unsigned tie_rounds() const { return tie_rounds_; }
  size_t whole_slices() const { return whole_slices_; }
  // Fetches the tails, and hands over the keys in the settled order.
  void merge(SegmentWriter& out);

 private:
  bool reserve(uint64_t bytes);
  bool can_merge_blocks();
  void merge_open_heads();

  SliceChannel& channel_;
  KeptSlices& kept_;
  SpillBudget& budget_;
  std::shared_ptr<void> reserved_;  // of that, for the merge
  Scratch scratch_;
  std::function<MemoryLoan()> borrow_;
  Packing packing_;
  std::deque<OwnerSlice> slices_;
  std::vector<size_t> positions_;  // of the slices whose origins have more to send
  size_t whole_slices_ = 0;
  std::deque<SpillBuffer> replies_;  // by position, of slices that came whole and are still packed
  std::string_view lower_bound_;
  unsigned tie_rounds_ = 0;
  // For each round, for each head that was open, in order: its slice, and whether the next round decides.
  std::deque<SpillBuffer> orders_;
};

}  // namespace prefixsort
