#pragma once

#include "delta/layer_seeker.h"
#include "delta/segment.h"
#include "strings/lcp.h"

namespace prefixsort {

// The two largest LCPs of a key with some others, and the length of a key that has the largest.
struct Nearest {
  size_t lcp = 0;
  size_t length = 0;
  size_t second_lcp = 0;

  // Returns whether the next key beyond this one may matter.
  bool add(std::string_view key, std::string_view other) {
    const size_t shared = common_prefix(key, other);
    second_lcp = std::max(second_lcp, std::min(lcp, shared));
    if (shared <= lcp) return false;
    lcp = shared;
    length = other.size();
    return true;
  }
};

// Finds single keys, ordinals and positions in a segment that `has_positions`, and must outlive it. Each
// answer costs at most a block of each layer, and less if it is near the one before.
class SegmentSeeker {
 public:
  explicit SegmentSeeker(const Segment& segment);

  Ordinals ordinals_of(std::string_view key);
  // Whether no layer removes keys, so that all keys of each are the segment's.
  bool only_adds() const { return only_adds_; }
  // If so, this adds each layer's neighbours of the key that `ordinals_of` was last given. That reads no
  // edits.
  void add_neighbours(std::string_view key, Nearest& nearest);
  // Valid until the next call. This alone also works on a whole file of an older version.
  std::string_view key_at(uint64_t ordinal);

  // The bytes of the keys before it, each with an LF.
  uint64_t position_of(uint64_t ordinal);

 private:
  // How the keys before an ordinal divide.
  struct Shares {
    uint64_t parent_ordinal;
    uint64_t own_ordinal;
    bool is_own;  // the key at that ordinal
  };
  Shares shares_at(uint64_t ordinal);

  bool removes_keys_;
  bool only_adds_ = !removes_keys_;
  uint64_t own_keys_;
  Ordinals own_place_;
  std::unique_ptr<LayerSeeker> own_;
  std::optional<KeyFileCursor> old_;  // in its place
  EditCursor edits_;
  std::unique_ptr<SegmentSeeker> parent_;
};

}  // namespace prefixsort
