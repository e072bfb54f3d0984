#pragma once

#include "delta/segment.h"

namespace prefixsort {

// Finds single keys, ordinals and positions in a segment that `has_full_edits`, and must outlive it. Each
// answer costs at most a block of each layer, and less if it is near the one before.
class SegmentSeeker {
 public:
  struct Ordinals {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  explicit SegmentSeeker(const Segment& segment);

  // Of the key's repeats. If it has none, both are where it would go.
  Ordinals ordinals_of(std::string_view key);
  // Valid until the next call.
  std::string_view key_at(uint64_t ordinal);

  // The bytes of the keys before it, each with an LF. The segment must have positions.
  uint64_t position_of(uint64_t ordinal);

 private:
  // How the keys before an ordinal divide.
  struct Shares {
    uint64_t parent_ordinal;
    uint64_t own_ordinal;
    bool is_own;  // the key at that ordinal
  };
  Shares shares_at(uint64_t ordinal);
  void seek_own(uint64_t ordinal);

  const Segment& segment_;
  KeyFileCursor own_;
  EditCursor edits_;
  std::unique_ptr<SegmentSeeker> parent_;
};

}  // namespace prefixsort
