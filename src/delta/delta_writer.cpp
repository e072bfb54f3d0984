#include "delta/delta_writer.h"

#include "exchange/owner/range_summary.h"
#include "exchange/recovery/parcel.h"

namespace prefixsort {

DeltaWriter::DeltaWriter(File out, const Segment& base, const Bounds& bounds, uint64_t ordinal)
    : base_(base), file_(std::move(out), kDeltaOptions), ordinal_(ordinal) {
  if (ordinal > 0) cut_below_ = bounds.from;
  removed_.add(0, ordinal);
}

void DeltaWriter::copy_parts(const KeyFile& segment) {
  for (uint64_t record = 0; record < segment.records(Section::kParts); ++record)
    file_.add_record(Section::kParts, segment.record(Section::kParts, record));
}

void DeltaWriter::finish(bool same_shape, pb::SegmentMetadata& metadata) {
  constexpr size_t kMostBoundBytes = 200;
  removed_.add(ordinal_, base_.keys());
  removed_.finish();
  pb::Change& change = *metadata.mutable_change();
  change.set_from(std::string(cut_below_.substr(0, kMostBoundBytes)));
  change.set_added_keys(added_keys_);
  change.set_none(same_shape && added_keys_ == 0 && metadata.kept().keys() == base_.keys());
  metadata.set_parent_digest(base_.metadata().kept().digest());
  finish_segment(file_, metadata);
}

pb::SegmentMetadata write_as_delta(const Segment& whole, const Bounds& bounds, const Segment& base,
                                   const pb::Update& update, File out, const std::function<void()>& check) {
  constexpr uint64_t kKeysPerCheck = 1 << 14;
  SegmentCursor before(base, bounds);
  SegmentCursor after(whole);
  DeltaWriter delta(std::move(out), base, bounds, before.ordinal());
  PairMerge merge;
  for (uint64_t step = 0; merge.next(before, after); ++step) {
    if (step % kKeysPerCheck == 0) check();
    delta.add(merge.key(), merge.lcp(), merge.in_left() ? before.entry().count : 0,
              merge.in_right() ? after.entry().count : 0);
  }
  delta.copy_parts(whole.top());
  pb::SegmentMetadata metadata = whole.metadata();
  *metadata.mutable_parent() = update.base();
  delta.finish(update.same_shape(), metadata);
  return metadata;
}

}  // namespace prefixsort
