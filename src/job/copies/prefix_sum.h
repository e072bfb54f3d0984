#pragma once

#include "protocol/records.pb.h"

namespace prefixsort {

// D of a stretch of neighbouring ranges, with what it takes to join the next stretch on. For a < s <= b,
// lcp(a, b) = min(lcp(a, s), lcp(s, b)), so the LCP of two keys across any number of splitters follows from
// numbers alone.
class PrefixSum {
 public:
  PrefixSum() = default;
  // Each of these needs a range with keys, and a line needs its `prefix_sum`.
  explicit PrefixSum(const pb::SegmentMetadata& segment);
  explicit PrefixSum(const pb::Manifest::Range& line);
  static PrefixSum of_empty_range(uint64_t splitters_lcp);

  PrefixSum& operator+=(PrefixSum next);
  uint64_t sum() const { return sum_; }

 private:
  struct Edge {
    uint64_t length = 0;
    uint64_t prefix = 0;
    uint64_t splitter_lcp = UINT64_MAX;  // with the stretch's bound; without keys, that of its two bounds
  };

  void lengthen(Edge& key, uint64_t lcp);

  uint64_t sum_ = 0;
  uint64_t distinct_keys_ = 0;
  Edge first_;
  Edge last_;
};

}  // namespace prefixsort
