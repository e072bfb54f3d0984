#include "delta/segment_seeker.h"

namespace prefixsort {

SegmentSeeker::SegmentSeeker(const Segment& segment)
    : removes_keys_(segment.removes_keys()),

      edits_(segment.top(), &segment.edit_index()) {
  if (segment.top().is_indexed()) own_ = std::make_unique<LayerSeeker>(segment.top());
  if (!own_) old_.emplace(segment.top());
  if (segment.parent() != nullptr) parent_ = std::make_unique<SegmentSeeker>(*segment.parent());
}

Ordinals SegmentSeeker::ordinals_of(std::string_view key) {
  if (!parent_) return own_->ordinals_of(key);
  const auto kept_below = [&](uint64_t ordinal) {
    if (!removes_keys_) return ordinal;
    edits_.seek(&EditSums::parent_ordinal, ordinal);
    return (edits_.is_past_end() ? ordinal : std::min(ordinal, edits_.removed_from())) -
           edits_.before().removed;
  };
  const Ordinals below = parent_->ordinals_of(key);
  const Ordinals kept{kept_below(below.begin), kept_below(below.end)};
  const Ordinals own = own_ordinals_of(key, kept);
  return {own.begin + kept.begin, own.end + kept.end};
}

// A delta seldom adds anything between the key's neighbours in its parent, and then the edits alone tell how
// many of its keys come first.
Ordinals SegmentSeeker::own_ordinals_of(std::string_view key, Ordinals kept) {
  if (kept.begin == 0) return own_->ordinals_of(key);
  edits_.seek(&EditSums::kept_ordinal, kept.begin - 1);
  if (!edits_.is_past_end() && edits_.after().kept <= kept.end) return own_->ordinals_of(key);
  return {edits_.before().added, edits_.before().added};
}

DeltaShares shares_by(EditCursor& edits, uint64_t ordinal) {
  edits.seek(&EditSums::ordinal, ordinal);
  const EditSums& before = edits.before();
  const bool is_own = !edits.is_past_end() && ordinal - before.added >= edits.after().kept;
  const uint64_t kept = is_own ? edits.after().kept : ordinal - before.added;
  return {kept + before.removed, ordinal - kept, is_own};
}

DeltaShares SegmentSeeker::shares_at(uint64_t ordinal) {
  return parent_ ? shares_by(edits_, ordinal) : DeltaShares{0, ordinal, true};
}

std::string_view SegmentSeeker::key_at(uint64_t ordinal) {
  if (old_ && old_->seek_ordinal(ordinal)) return old_->entry().key;
  if (old_) fail(Fault::kCorrupt, "a delta does not fit its parent");
  const DeltaShares shares = shares_at(ordinal);
  return shares.is_own ? own_->key_at(shares.own_ordinal) : parent_->key_at(shares.parent_ordinal);
}

uint64_t SegmentSeeker::position_of(uint64_t ordinal) {
  const DeltaShares shares = shares_at(ordinal);
  const uint64_t below =
      parent_ ? parent_->position_of(shares.parent_ordinal) - edits_.before().removed_bytes : 0;
  return below + own_->position_of(shares.own_ordinal);
}

}  // namespace prefixsort
