#pragma once

#include "delta/segment_seeker.h"

namespace prefixsort {

// Follows D and the edges of a base while the counts of some keys change, in key order.
//
// A key's distinguishing prefix depends only on the key that shares the most with it. So a key that comes or
// goes changes its own, and that of one neighbour if no other key shares as much with it. That takes the two
// largest LCPs among its two neighbours on each side. See journal/dense-nights.md.
class PrefixTracker {
 public:
  // Both must outlive it. `sum` is the base's D.
  PrefixTracker(const Segment& base, SegmentSeeker& seeker, uint64_t sum)
      : base_(base), seeker_(seeker), sum_(sum) {}

  // The base has the key at `held`, and the result has it `count` times.
  void change(std::string_view key, Ordinals held, uint64_t count);
  uint64_t sum() const { return sum_; }
  // After the last change.
  void set_edges(const Bounds& bounds, pb::SegmentMetadata& metadata);

 private:
  // A key of the result. One of the base is read only if it is needed. Where there is none, it is empty.
  struct Known {
    std::optional<uint64_t> base_ordinal;
    std::string text;
  };

  std::string_view text_of(const Known& key);
  void append(std::optional<uint64_t> base_ordinal, std::string_view text);
  void keep_until(uint64_t ordinal);

  const Segment& base_;
  SegmentSeeker& seeker_;
  uint64_t sum_;
  const uint64_t base_keys_ = base_.keys();
  uint64_t passed_ = 0;  // keys of the base
  // Of the result so far, from the edge inwards.
  std::vector<Known> first_;
  std::array<Known, 2> last_;
};

}  // namespace prefixsort
