#include "exchange/owner/range_pull.h"

#include <numeric>
#include <utility>

#include "exchange/owner/spill_merge.h"

namespace prefixsort {

RangePull::RangePull(SliceChannel& channel, SpillBudget& budget, Packing packing, size_t sources,
                     std::function<MemoryLoan()> borrow)
    : channel_(channel),
      scratch_(budget, Scratch::Habit::kFrugal),
      borrow_(std::move(borrow)),
      packing_(std::move(packing)),
      positions_(sources) {
  for (size_t position = 0; position < sources; ++position)
    slices_.emplace_back(scratch_, !packing_.fast_network);
  std::iota(positions_.begin(), positions_.end(), 0);
}

void RangePull::settle_order(const Bounds& bounds) {
  SliceStep heads{.step = pb::SliceRequest::HEADS, .positions = positions_};
  heads.take = [&](size_t at, const SpillBuffer& reply) {
    slices_[at].take_heads({reply, packing_.model.get()}, bounds.from);
  };
  heads.take_whole = [&](size_t at, const SpillBuffer& reply) {
    slices_[at].take_whole({reply, packing_.model.get()}, bounds.from);
    ++whole_slices_;
  };
  heads.expect_keys = [&](uint64_t packed_bytes) {
    // Keys unpack to about four times their size, and other ranges go on arriving meanwhile.
    if (borrow_ && std::cmp_greater(8 * packed_bytes, scratch_.budget().free_bytes.load()))
      scratch_.add_loan(borrow_());
  };
  run_step(channel_, scratch_, heads);
  std::erase_if(positions_, [&](size_t at) { return !slices_[at].incomplete(); });
  if (positions_.empty()) return;
  for (OwnerSlice& slice : slices_) slice.keys_as_heads();
  for (;;) {
    merge_open_heads();
    SliceStep more{.step = pb::SliceRequest::MORE};
    for (const size_t at : heads.positions) {
      if (slices_[at].end_round()) more.positions.push_back(at);
    }
    if (more.positions.empty()) return;
    more.asks = [&](size_t at) -> const SpillBuffer& { return slices_[at].asks(); };
    more.take = [&](size_t at, const SpillBuffer& reply) {
      slices_[at].take_growth({reply, packing_.model.get()});
    };
    run_step(channel_, scratch_, more);
  }
}

// A head that is not a whole key is tied if it equals the head before it or is a prefix of the one after.
// The heads that start with a tied head form a group. Growth can reorder a group but never moves a head
// out of it, so all other heads are final, and the next round fills the same places.
void RangePull::merge_open_heads() {
  std::vector<const SpillBuffer*> heads;
  for (const OwnerSlice& slice : slices_) heads.push_back(&slice.open_heads());
  SpillMerge tree(heads, scratch_);
  SpillBuffer& order = orders_.emplace_back(scratch_);

  constexpr size_t kNoGroup = SIZE_MAX;
  size_t group_bytes = kNoGroup;
  bool first = true;
  for (bool more = tree.next(); more; first = false) {
    const size_t position = tree.position();
    const size_t lcp = tree.entry().lcp;
    const size_t length = lcp + tree.entry().key.size();
    const HeadTag tag = HeadTag::of(tree.entry().count);
    more = tree.next();
    const bool tied = !tag.whole && ((!first && lcp == length) || (more && tree.entry().lcp == length));
    if (lcp < group_bytes) group_bytes = tied ? length : kNoGroup;
    const bool unsettled = group_bytes != kNoGroup;
    if (unsettled) slices_[position].unsettle(tag.index, tied);
    order.add_number((position << 1) | static_cast<size_t>(unsettled));
  }
  order.seal();
}

void RangePull::merge(SegmentWriter& out) {
  if (packing_.has_tail_code() && !packing_.fast_network && packing_.model->id() == out.model_id()) {
    for (const OwnerSlice& slice : slices_) out.take_over_tails(slice.packed_tails());
  }
  if (positions_.empty()) {
    std::vector<const SpillBuffer*> keys;
    for (const OwnerSlice& slice : slices_) keys.push_back(&slice.keys());
    SpillMerge(keys, scratch_).write_to(out);
    return;
  }
  run_step(channel_, scratch_,
           {.step = pb::SliceRequest::TAILS,
            .positions = positions_,
            .take = [&](size_t at, const SpillBuffer& reply) {
              slices_[at].take_tails({reply, packing_.model.get()});
            }});
  std::vector<SuffixRecordCursor> keys;
  for (const OwnerSlice& slice : slices_) keys.emplace_back(slice.keys());
  std::vector<SpillBuffer::Reader> rounds(orders_.begin(), orders_.end());
  while (rounds.front().more()) {
    uint64_t place = rounds.front().fields().varint();
    for (size_t round = 1; (place & 1) != 0; ++round) {
      invariant(round < rounds.size() && rounds[round].more(), "a later round fills each unsettled place");
      place = rounds[round].fields().varint();
    }
    SuffixRecordCursor& next = keys[place >> 1];
    invariant(next.next(), "each head has a key");
    // What a key shares with the one before it in its slice, it shares with all keys between them.
    out.add_suffix(static_cast<uint32_t>(place >> 1), next.entry());
    next.release();
  }
}

}  // namespace prefixsort
