#pragma once

#include <functional>

#include "delta/segment.h"

namespace prefixsort {

// Writes a delta's keys and edits, from each key's count before and after.
class DeltaWriter {
 public:
  // `ordinal` is that of the base's first key within the bounds. The bounds must outlive it. `added_bytes` is
  // a guess at the keys to add, front-coded.
  DeltaWriter(std::unique_ptr<Medium> out, const Segment& base, const Bounds& bounds, uint64_t ordinal,
              uint64_t added_bytes, const std::shared_ptr<const KeyModel>& job_model = nullptr);

  // For every key of the base or the result, in order. `lcp` is with the last of them.
  [[gnu::always_inline]] void add(std::string_view key, uint32_t lcp, uint64_t held, uint64_t kept) {
    lcp_.pass(lcp);
    edits_.keep(std::min(held, kept));
    if (kept < held) edits_.remove(held - kept, (held - kept) * (key.size() + 1));
    if (kept <= held) return;
    file_.add({key, lcp_.take(), kept - held});
    edits_.add(kept - held);
    added_bytes_ += (kept - held) * (key.size() + 1);
  }
  // Stands for the calls of `add` for so many of the base's keys, which stay.
  void keep(uint64_t keys) { edits_.keep(keys); }

  const EditSums& sums() const { return edits_.sums(); }
  KeyFileWriter& file() { return file_; }
  // Notes the change in `metadata`, which must have the parent and the totals, and stores it. `same_shape`
  // says that the base has the same bounds and part size.
  void finish(bool same_shape, pb::SegmentMetadata& metadata);

 private:
  const Segment& base_;
  std::string_view cut_below_;  // the lower bound, if the base has keys below it
  KeyFileWriter file_;
  EditWriter edits_{file_};
  SkippingLcp lcp_;
  uint64_t added_bytes_ = 0;
};

// Writes a whole segment with these bounds as a delta of the base, and returns its metadata. `check` is
// called often, and may throw to stop.
pb::SegmentMetadata write_as_delta(const Segment& whole, const Bounds& bounds, const Segment& base,
                                   const pb::Update& update, std::unique_ptr<Medium> out,
                                   const std::function<void()>& check);

}  // namespace prefixsort
