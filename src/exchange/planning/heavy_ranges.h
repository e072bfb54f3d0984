#pragma once

#include <vector>

#include "exchange/planning/key_list.h"
#include "protocol/ids.h"

namespace prefixsort {

// What a sample has of one range.
struct RangeLoad {
  double weight = 0;
  size_t samples = 0;
};
std::vector<RangeLoad> loads_of(const KeyList& splitters, const KeyList& sample);

struct SplitPlan {
  pb::Plan plan;
  std::vector<uint32_t> pieces;  // that each of the earlier plan's ranges has become
  Ids heavy;                     // those that have become several
};

// The plan was cut from a sample of `sampled_weight`, and `late` is of the rest of the input. A range is
// split if the late keys alone would fill `most_means` mean ranges. All splitters stay, and the weights keep
// their sum.
SplitPlan split_heavy_ranges(const pb::Plan& plan, uint64_t sampled_weight, const KeyList& late,
                             double most_means = 1);

}  // namespace prefixsort
