#include "exchange/owner/range_summary.h"

namespace prefixsort {

void fail_on_order() { fail(Fault::kCorrupt, "a key came out of order or outside its range"); }

RangeSummary::RangeSummary(KeyFileWriter& file, const Bounds& bounds, const pb::Layout& layout)
    : RangeSummary(bounds, layout.unique(), {file, layout.part_bytes()}) {}

RangeSummary::RangeSummary(const Bounds& bounds, bool unique, PartCutter parts)
    : from_(bounds.from), to_(bounds.to), unique_(unique), parts_(std::move(parts)) {}

void RangeSummary::add_first(std::string_view key) {
  if (key < from_) fail_on_order();
  first_.set_length(key.size());
  first_.set_splitter_lcp(common_prefix(key, from_));
}

void RangeSummary::finish(pb::SegmentMetadata& metadata) {
  if (distinct_keys_ > 0) {
    pb::EdgeKey& last = *metadata.mutable_last();
    last.set_length(last_.length);
    last.set_prefix(settle_last(0));
    last.set_splitter_lcp(to_ ? to_->shared_bytes() : 0);
    first_.set_prefix(first_prefix_);
    *metadata.mutable_first() = first_;
  }
  metadata.set_parts(parts_.finish());
  *metadata.mutable_read() = to_message(read_);
  *metadata.mutable_kept() = to_message(unique_ ? kept_ : read_);
  metadata.set_distinct_keys(distinct_keys_);
  metadata.set_prefix_sum(prefix_sum_);
  if (unique_ && kept_.keys < read_.keys) metadata.set_kept_prefix_sum(kept_prefix_sum_);
}

void finish_segment(KeyFileWriter& file, const pb::SegmentMetadata& metadata) {
  pb::FileInfo info;
  *info.mutable_segment() = metadata;
  file.add_record(Section::kMetadata, info.SerializeAsString());
  file.finish();
}

}  // namespace prefixsort
