#include "job/copies/prefix_sum.h"

#include <algorithm>

#include "strings/entry.h"

namespace prefixsort {

PrefixSum::PrefixSum(const pb::SegmentMetadata& segment)
    : sum_(segment.prefix_sum()),
      distinct_keys_(segment.distinct_keys()),
      first_{segment.first().length(), segment.first().prefix(), segment.first().splitter_lcp()},
      last_{segment.last().length(), segment.last().prefix(), segment.last().splitter_lcp()} {}

PrefixSum::PrefixSum(const pb::Manifest::Range& line)
    : sum_(line.prefix_sum()),
      distinct_keys_(line.distinct_keys()),
      first_{line.edges().at(0), line.edges().at(1), line.edges().at(2)},
      last_{line.edges().at(3), line.edges().at(4), line.edges().at(5)} {}

PrefixSum PrefixSum::of_empty_range(uint64_t splitters_lcp) {
  PrefixSum empty;
  empty.first_.splitter_lcp = empty.last_.splitter_lcp = splitters_lcp;
  return empty;
}

PrefixSum& PrefixSum::operator+=(PrefixSum next) {
  sum_ += next.sum_;
  const uint64_t lcp = std::min(last_.splitter_lcp, next.first_.splitter_lcp);
  if (distinct_keys_ > 0 && next.distinct_keys_ > 0) {
    lengthen(last_, lcp);
    lengthen(next.first_, lcp);
    if (distinct_keys_ == 1) first_.prefix = last_.prefix;
    if (next.distinct_keys_ == 1) next.last_.prefix = next.first_.prefix;
  }
  if (distinct_keys_ == 0) first_ = {next.first_.length, next.first_.prefix, lcp};
  last_ = next.distinct_keys_ == 0 ? Edge{last_.length, last_.prefix, lcp} : next.last_;
  distinct_keys_ += next.distinct_keys_;
  return *this;
}

// A key that repeats already counts whole, so only single keys ever grow here.
void PrefixSum::lengthen(Edge& key, uint64_t lcp) {
  const uint64_t prefix = std::max<uint64_t>(key.prefix, distinguishing_prefix(key.length, 1, lcp));
  sum_ += prefix - key.prefix;
  key.prefix = prefix;
}

}  // namespace prefixsort
