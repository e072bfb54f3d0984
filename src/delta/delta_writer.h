#pragma once

#include <functional>

#include "delta/segment.h"

namespace prefixsort {

// Writes a delta's keys and spans, from each key's count before and after.
class DeltaWriter {
 public:
  // `ordinal` is that of the base's first key within the bounds. The bounds must outlive it.
  DeltaWriter(File out, const Segment& base, const Bounds& bounds, uint64_t ordinal);

  // For every key of the base or the result, in order. `lcp` is with the last of them.
  [[gnu::always_inline]] void add(std::string_view key, uint32_t lcp, uint64_t held, uint64_t kept) {
    lcp_.pass(lcp);
    if (kept < held) removed_.add(ordinal_ + kept, ordinal_ + held);
    ordinal_ += held;
    if (kept <= held) return;
    file_.add({key, lcp_.take(), kept - held});
    added_keys_ += kept - held;
  }
  // Stands for all calls of `add`.
  void keep_all() { ordinal_ = base_.keys(); }

  KeyFileWriter& file() { return file_; }
  void copy_parts(const KeyFile& segment);
  // Notes the change in `metadata`, which must have the parent and the totals, and stores it. `same_shape`
  // says that the base has the same bounds and part size.
  void finish(bool same_shape, pb::SegmentMetadata& metadata);

 private:
  const Segment& base_;
  std::string_view cut_below_;  // the lower bound, if the base has keys below it
  KeyFileWriter file_;
  SpanWriter removed_{file_};
  SkippingLcp lcp_;
  uint64_t ordinal_;
  uint64_t added_keys_ = 0;
};

// Writes a whole segment with these bounds as a delta of the base, and returns its metadata. `check` is
// called often, and may throw to stop.
pb::SegmentMetadata write_as_delta(const Segment& whole, const Bounds& bounds, const Segment& base,
                                   const pb::Update& update, File out, const std::function<void()>& check);

}  // namespace prefixsort
