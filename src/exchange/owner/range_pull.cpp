#include "exchange/owner/range_pull.h"

#include <numeric>
#include <utility>

#include "exchange/owner/spill_merge.h"

namespace prefixsort {

RangePull::RangePull(SliceChannel& channel, KeptSlices& kept, SpillBudget& budget, Packing packing,
                     std::function<MemoryLoan()> borrow)
    : channel_(channel),
      kept_(kept),
      budget_(budget),
      scratch_(budget, Scratch::Habit::kFrugal),
      borrow_(std::move(borrow)),
      packing_(std::move(packing)),
      positions_(kept.sources().size()) {
  invariant(kept.is_complete(), "all origins have answered before a range is merged");
  std::iota(positions_.begin(), positions_.end(), 0);
}

void RangePull::settle_order(const Bounds& bounds) {
  channel_.begin_merging();
  for (const size_t at : positions_) {
    KeptSlices::Slice& first = kept_.at(at);
    OwnerSlice& slice = slices_.emplace_back(scratch_, true);
    SpillBuffer& reply = replies_.emplace_back(std::move(first.packets));
    whole_slices_ += first.whole ? 1 : 0;
    if (first.whole) continue;
    slice.take_heads({reply, packing_.model.get()}, bounds.from);
    reply.clear();
  }
  lower_bound_ = bounds.from;
  if (whole_slices_ == slices_.size() && can_merge_blocks()) return;
  for (size_t at = 0; !replies_.empty(); replies_.pop_front(), ++at) {
    const SpillBuffer& reply = replies_.front();
    if (!reply.empty() && !slices_[at].take_heads_and_tails({reply, packing_.model.get()}, bounds.from))
      slices_[at].take_whole({reply, packing_.model.get()}, bounds.from);
  }
  std::erase_if(positions_, [&](size_t at) { return !slices_[at].incomplete(); });
  if (std::ranges::none_of(slices_, &OwnerSlice::has_heads)) return;
  for (OwnerSlice& slice : slices_) slice.keys_as_heads();
  for (bool any_tied = true; std::exchange(any_tied, false);) {
    merge_open_heads();
    SliceStep more{.step = pb::SliceRequest::MORE};
    for (size_t at = 0; at < slices_.size(); ++at) {
      if (!slices_[at].end_round()) continue;
      any_tied = true;
      if (slices_[at].incomplete()) more.positions.push_back(at);
    }
    if (more.positions.empty()) continue;
    ++tie_rounds_;
    more.asks = [&](size_t at) -> const SpillBuffer& { return slices_[at].asks(); };
    more.take = [&](size_t at, const SpillBuffer& reply) {
      slices_[at].take_growth({reply, packing_.model.get()});
    };
    run_step(channel_, scratch_, more);
  }
}

// Unpacked slices would take far more of the same budget.
bool RangePull::reserve(uint64_t bytes) {
  const auto wanted_bytes = static_cast<int64_t>(bytes);
  std::shared_ptr<void> token(nullptr, [this, wanted_bytes](void*) { budget_.free_bytes += wanted_bytes; });
  const int64_t left_bytes = budget_.free_bytes -= wanted_bytes;
  if (bytes > 0 && left_bytes < budget_.serving_bytes) return false;
  reserved_ = std::move(token);
  return true;
}

// Whether the slices can stay packed, each but for one block. If memory is short either way, it borrows some.
bool RangePull::can_merge_blocks() {
  constexpr uint64_t kMostTextBytes = 128 << 10;  // only a long key makes a block longer
  bool are_blocks = !packing_.has_tail_code();
  uint64_t needed_bytes = 0;
  for (const SpillBuffer& reply : replies_) {
    PacketReader blocks(reply, nullptr);
    are_blocks = are_blocks && (reply.empty() || blocks.has_blocks());
    uint64_t text_bytes = 0;
    for (std::optional<std::string_view> block; are_blocks && (block = blocks.next_block());)
      text_bytes = std::max(text_bytes, lower_bound_.size() + text_bytes_of_block(*block));
    are_blocks = are_blocks && text_bytes <= kMostTextBytes;
    needed_bytes += (2 * text_bytes) + reply.oversized_bytes();
  }
  if (are_blocks && reserve(needed_bytes - std::min(needed_bytes, budget_.merge_bytes))) return true;
  // Keys unpack to about four times their size, and other ranges go on arriving meanwhile.
  if (!borrow_ || std::cmp_less_equal(8 * kept_.bytes(), budget_.free_bytes.load())) return false;
  const MemoryLoan loan = borrow_();
  scratch_.add_loan(loan);
  return are_blocks && needed_bytes <= loan.bytes;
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
  if (packing_.has_tail_code()) {
    for (const OwnerSlice& slice : slices_) out.take_over_tails(slice.tails(), *packing_.model);
  }
  if (orders_.empty()) {
    std::vector<const SpillBuffer*> inputs;
    for (size_t at = 0; at < slices_.size(); ++at)
      inputs.push_back(replies_.empty() ? &slices_[at].keys() : &replies_[at]);
    SpillMerge::Blocks blocks{BlockIterator(packing_.model), lower_bound_};
    return SpillMerge(inputs, scratch_, replies_.empty() ? nullptr : &blocks).write_to(out);
  }
  SliceStep tails{.step = pb::SliceRequest::TAILS, .positions = positions_};
  tails.take = [&](size_t at, const SpillBuffer& reply) {
    slices_[at].take_tails({reply, packing_.model.get()});
  };
  if (!positions_.empty()) run_step(channel_, scratch_, tails);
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
