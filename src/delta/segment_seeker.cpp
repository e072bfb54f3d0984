#include "delta/segment_seeker.h"

namespace prefixsort {

SegmentSeeker::SegmentSeeker(const Segment& segment)
    : removes_keys_(segment.removes_keys()),

      edits_(segment.top(), &segment.edit_index()) {
  if (segment.top().is_indexed()) own_ = std::make_unique<LayerSeeker>(segment.top());
  if (!own_) old_.emplace(segment.top());
  if (segment.parent() != nullptr) parent_ = std::make_unique<SegmentSeeker>(*segment.parent());
}

// Deltas seldom add anything between a key's neighbours in the base. If they do, it is often earlier captures
// of its URL, which every delta may have. Then the last of them is enough to place it.
Ordinals SegmentSeeker::ordinals_of(std::string_view key) {
  SegmentSeeker* base = this;
  while (base->parent_) base = base->parent_.get();
  const Ordinals in_base = base->own_->ordinals_of(key);
  if (in_base.begin == in_base.end) {
    const Ordinals gap = lift(in_base, std::nullopt);
    if (gap.begin == gap.end || key_at(gap.end - 1) < key) return {gap.end, gap.end};
  }
  return lift(in_base, key);
}

Ordinals SegmentSeeker::lift(Ordinals in_base, std::optional<std::string_view> key) {
  if (!parent_) return in_base;
  const auto kept_below = [&](uint64_t ordinal) {
    if (!removes_keys_) return ordinal;
    edits_.seek(&EditSums::parent_ordinal, ordinal);
    return (edits_.is_past_end() ? ordinal : std::min(ordinal, edits_.removed_from())) -
           edits_.before().removed;
  };
  const auto added_below = [&](uint64_t kept_ordinal) {
    edits_.seek(&EditSums::kept_ordinal, kept_ordinal);
    return edits_.before().added;
  };
  const Ordinals below = parent_->lift(in_base, key);
  const Ordinals kept{kept_below(below.begin), kept_below(below.end)};
  Ordinals own{kept.begin == 0 ? 0 : added_below(kept.begin - 1), added_below(kept.end)};
  if (key && own.begin != own.end) own = own_->ordinals_of(*key);
  return {own.begin + kept.begin, own.end + kept.end};
}

SegmentSeeker::Shares SegmentSeeker::shares_at(uint64_t ordinal) {
  if (!parent_) return {0, ordinal, true};
  edits_.seek(&EditSums::ordinal, ordinal);
  const EditSums& before = edits_.before();
  const bool is_own = !edits_.is_past_end() && ordinal - before.added >= edits_.after().kept;
  const uint64_t kept = is_own ? edits_.after().kept : ordinal - before.added;
  return {kept + before.removed, ordinal - kept, is_own};
}

std::string_view SegmentSeeker::key_at(uint64_t ordinal) {
  if (old_ && old_->seek_ordinal(ordinal)) return old_->entry().key;
  if (old_) fail(Fault::kCorrupt, "a delta does not fit its parent");
  const Shares shares = shares_at(ordinal);
  return shares.is_own ? own_->key_at(shares.own_ordinal) : parent_->key_at(shares.parent_ordinal);
}

uint64_t SegmentSeeker::position_of(uint64_t ordinal) {
  const Shares shares = shares_at(ordinal);
  const uint64_t below =
      parent_ ? parent_->position_of(shares.parent_ordinal) - edits_.before().removed_bytes : 0;
  return below + own_->position_of(shares.own_ordinal);
}

}  // namespace prefixsort
