#include "delta/segment_seeker.h"

namespace prefixsort {

SegmentSeeker::SegmentSeeker(const Segment& segment)
    : segment_(segment), own_(segment.top()), edits_(segment.top(), &segment.edit_index()) {
  if (segment.parent() != nullptr) parent_ = std::make_unique<SegmentSeeker>(*segment.parent());
}

SegmentSeeker::Ordinals SegmentSeeker::ordinals_of(std::string_view key) {
  const bool found = own_.seek_key(key);
  const uint64_t begin = found ? own_.ordinal() : segment_.top().keys();
  const uint64_t end = begin + (found && own_.entry().key == key ? own_.entry().count : 0);
  if (!parent_) return {begin, end};
  const auto kept_below = [&](uint64_t ordinal) {
    if (!segment_.removes_keys()) return ordinal;
    edits_.seek(&EditSums::parent_ordinal, ordinal);
    return (edits_.is_past_end() ? ordinal : std::min(ordinal, edits_.removed_from())) -
           edits_.before().removed;
  };
  const Ordinals below = parent_->ordinals_of(key);
  return {begin + kept_below(below.begin), end + kept_below(below.end)};
}

SegmentSeeker::Shares SegmentSeeker::shares_at(uint64_t ordinal) {
  if (!parent_) return {0, ordinal, true};
  edits_.seek(&EditSums::ordinal, ordinal);
  const EditSums& before = edits_.before();
  const bool is_own = !edits_.is_past_end() && ordinal - before.added >= edits_.after().kept;
  const uint64_t kept = is_own ? edits_.after().kept : ordinal - before.added;
  return {kept + before.removed, ordinal - kept, is_own};
}

void SegmentSeeker::seek_own(uint64_t ordinal) {
  if (!own_.seek_ordinal(ordinal)) fail(Fault::kCorrupt, "a delta does not fit its parent");
}

std::string_view SegmentSeeker::key_at(uint64_t ordinal) {
  const Shares shares = shares_at(ordinal);
  if (!shares.is_own) return parent_->key_at(shares.parent_ordinal);
  seek_own(shares.own_ordinal);
  return own_.entry().key;
}

uint64_t SegmentSeeker::position_of(uint64_t ordinal) {
  const Shares shares = shares_at(ordinal);
  const uint64_t below =
      parent_ ? parent_->position_of(shares.parent_ordinal) - edits_.before().removed_bytes : 0;
  if (shares.own_ordinal == segment_.top().keys()) return below + segment_.top().index().head().text_bytes;
  seek_own(shares.own_ordinal);
  return below + own_.position() + ((shares.own_ordinal - own_.ordinal()) * (own_.entry().key.size() + 1));
}

}  // namespace prefixsort
