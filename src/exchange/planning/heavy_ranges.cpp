#include "exchange/planning/heavy_ranges.h"

#include <cmath>
#include <numeric>

namespace prefixsort {
namespace {

// Among thousands of ranges, chance gives some of them several times their share of fewer.
constexpr size_t kLeastSamples = 20;

}  // namespace

std::vector<RangeLoad> loads_of(const KeyList& splitters, const KeyList& sample) {
  std::vector<RangeLoad> loads(splitters.size() + 1);
  KeyList::Cursor bound(splitters);
  bool has_bound = bound.next();
  size_t range = 0;
  for (KeyList::Cursor keys(sample); keys.next();) {
    for (; has_bound && bound.entry().key <= keys.entry().key; has_bound = bound.next()) ++range;
    loads[range].weight += static_cast<double>(keys.entry().count);
    ++loads[range].samples;
  }
  return loads;
}

SplitPlan split_heavy_ranges(const pb::Plan& plan, uint64_t sampled_weight, const KeyList& late,
                             double most_means) {
  const KeyList splitters(plan.splitters());
  const std::vector<RangeLoad> loads = loads_of(splitters, late);
  const auto all_weight = static_cast<double>(std::max<uint64_t>(1, sampled_weight + late.total_count()));
  const double most_weight = most_means * all_weight / static_cast<double>(loads.size());
  const double plan_weight = std::reduce(plan.weights().begin(), plan.weights().end(), 0.0);

  SplitPlan result{plan};
  result.plan.clear_weights();
  KeyList cuts;
  KeyList::Cursor bound(splitters);
  KeyList::Cursor keys(late);
  for (size_t range = 0; range < loads.size(); ++range) {
    const RangeLoad& load = loads[range];
    const double wanted = load.samples < kLeastSamples ? 1 : std::ceil(load.weight / most_weight);
    std::vector<double> weights(1);
    double passed_weight = 0;
    for (size_t at = 0; at < load.samples && keys.next(); ++at) {
      const Entry& entry = keys.entry();
      if (at > 0 && passed_weight * wanted >= load.weight * static_cast<double>(weights.size())) {
        cuts.add(entry.key.substr(0, entry.lcp + 1), 0);
        weights.push_back(0);
      }
      weights.back() += static_cast<double>(entry.count);
      passed_weight += static_cast<double>(entry.count);
    }
    if (bound.next()) cuts.add(bound.entry().key, 0);
    const double early_weight = plan.weights(static_cast<int>(range)) * static_cast<double>(sampled_weight) /
                                static_cast<double>(weights.size());
    for (const double weight : weights)
      result.plan.add_weights(1 +
                              static_cast<uint32_t>((early_weight + (weight * plan_weight)) / all_weight));
    result.pieces.push_back(static_cast<uint32_t>(weights.size()));
    if (weights.size() > 1) result.heavy.push_back(range);
  }
  result.plan.set_splitters(cuts.stored());
  return result;
}

}  // namespace prefixsort
