#include "delta/delta_writer.h"

#include "delta/segment_seeker.h"
#include "exchange/owner/range_summary.h"

namespace prefixsort {
namespace {

constexpr uint64_t kWorthPackingBytes = 1 << 10;

uint64_t bytes_before(const Segment& segment, uint64_t ordinal) {
  if (segment.has_positions()) return SegmentSeeker(segment).position_of(ordinal);
  uint64_t bytes = 0;
  for (SegmentCursor keys(segment); keys.next() && keys.ordinal() < ordinal;)
    bytes += (keys.entry().key.size() + 1) * keys.entry().count;
  return bytes;
}

// A delta that is too small for the job's model shares it with others in a bundle.
std::shared_ptr<const KeyModel> model_for(const Segment& base, uint64_t bytes,
                                          const std::shared_ptr<const KeyModel>& job_model) {
  auto model = base.model_for_new_layers(bytes);
  return model->empty() && job_model && bytes >= kWorthPackingBytes ? job_model : model;
}

}  // namespace

DeltaWriter::DeltaWriter(std::unique_ptr<Medium> out, const Segment& base, const Bounds& bounds,
                         uint64_t ordinal, uint64_t added_bytes,
                         const std::shared_ptr<const KeyModel>& job_model)
    : base_(base),
      file_(std::move(out), {.codec = added_bytes < kWorthPackingBytes ? Codec::kNone : Codec::kQuick},
            model_for(base, added_bytes, job_model)) {
  if (ordinal == 0) return;
  cut_below_ = bounds.from;
  edits_.remove(ordinal, bytes_before(base, ordinal));
}

void DeltaWriter::finish(bool same_shape, pb::SegmentMetadata& metadata) {
  constexpr size_t kMostBoundBytes = 200;
  const EditSums& sums = edits_.sums();
  const uint64_t cut_keys = base_.keys() - sums.parent_ordinal();
  const uint64_t cut_bytes =
      base_.metadata().kept().bytes() + added_bytes_ - sums.removed_bytes - metadata.kept().bytes();
  if (sums.ordinal() != metadata.kept().keys() || (cut_keys == 0) != (cut_bytes == 0))
    fail(Fault::kCorrupt, "a delta and its parents do not add up");
  edits_.remove(cut_keys, cut_bytes);
  edits_.finish();
  pb::Change& change = *metadata.mutable_change();
  change.set_from(std::string(cut_below_.substr(0, kMostBoundBytes)));
  change.set_added_keys(sums.added);
  change.set_none(same_shape && sums.added == 0 && metadata.kept().keys() == base_.keys());
  metadata.set_parent_digest(base_.metadata().kept().digest());
  finish_segment(file_, metadata);
}

pb::SegmentMetadata write_as_delta(const Segment& whole, const Bounds& bounds, const Segment& base,
                                   const pb::Update& update, std::unique_ptr<Medium> out,
                                   const std::function<void()>& check) {
  constexpr uint64_t kKeysPerCheck = 1 << 14;
  SegmentCursor before(base, bounds);
  SegmentCursor after(whole);
  DeltaWriter delta(std::move(out), base, bounds, before.ordinal(), whole.top().bytes() / 8);
  PairMerge merge;
  for (uint64_t step = 0; merge.next(before, after); ++step) {
    if (step % kKeysPerCheck == 0) check();
    delta.add(merge.key(), merge.lcp(), merge.in_left() ? before.entry().count : 0,
              merge.in_right() ? after.entry().count : 0);
  }
  copy_parts(whole.top(), delta.file());
  pb::SegmentMetadata metadata = whole.metadata();
  *metadata.mutable_parent() = update.base();
  delta.finish(update.same_shape(), metadata);
  return metadata;
}

}  // namespace prefixsort
