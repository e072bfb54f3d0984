#pragma once

#include "delta/layer_seeker.h"
#include "delta/segment.h"

namespace prefixsort {

// How the keys before an ordinal divide between a delta and its parent.
struct DeltaShares {
  uint64_t parent_ordinal;
  uint64_t own_ordinal;
  bool is_own;  // the key at that ordinal
};
DeltaShares shares_by(EditCursor& edits, uint64_t ordinal);

// Finds single keys, ordinals and positions in a segment that `has_positions`, and must outlive it. Each
// answer costs at most a block of each layer, and less if it is near the one before.
class SegmentSeeker {
 public:
  explicit SegmentSeeker(const Segment& segment);

  Ordinals ordinals_of(std::string_view key);
  // Valid until the next call. This alone also works on a whole file of an older version.
  std::string_view key_at(uint64_t ordinal);

  // The bytes of the keys before it, each with an LF.
  uint64_t position_of(uint64_t ordinal);

 private:
  DeltaShares shares_at(uint64_t ordinal);
  // `kept` is the key's place among those that are kept of the parent.
  Ordinals own_ordinals_of(std::string_view key, Ordinals kept);

  bool removes_keys_;
  std::unique_ptr<LayerSeeker> own_;
  std::optional<KeyFileCursor> old_;  // in its place
  EditCursor edits_;
  std::unique_ptr<SegmentSeeker> parent_;
};

}  // namespace prefixsort
