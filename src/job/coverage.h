#pragma once

#include <map>
#include <vector>

#include "exchange/key_list.h"
#include "job/sourcing.h"

namespace prefixsort {

// Which sources of a source set can have keys in which ranges, going by their first and last keys.
// With shuffled input that is all in all. With sorted input, a range has one source or two.
class Coverage {
 public:
  Coverage(const SourceSet& source_set, const KeyList& splitters);

  // The source set of one range's attempts. It may leave out sources that have no keys there.
  pb::IdSet sources_to_ask(uint32_t range) const;
  // How many are asked, over all ranges.
  uint64_t slices() const { return slices_; }
  std::vector<uint32_t> slices_by_range() const;
  // An estimate of the share of a range's bytes that the source at `position` has.
  double share(size_t position, uint32_t range) const;

 private:
  struct RangeSpan {
    size_t first_range = 0;
    size_t last_range = 0;
    double bytes_per_range = 0;
  };

  pb::IdSet all_;
  std::vector<RangeSpan> stretches_;  // by position
  std::vector<double> bytes_;         // by range
  std::map<size_t, Ids> few_;         // the sources of each range that has few
  uint64_t slices_ = 0;
};

}  // namespace prefixsort
