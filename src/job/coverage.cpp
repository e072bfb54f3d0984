#include "job/coverage.h"

#include <algorithm>
#include <numeric>

namespace prefixsort {
namespace {

// Longer lists would cost the leader ranges x sources.
constexpr size_t kMostListed = 32;

}  // namespace

Coverage::Coverage(const SourceSet& source_set, const KeyList& splitters)
    : all_(source_set.set), bytes_(splitters.size() + 2) {
  std::vector<int64_t> counts(bytes_.size());
  for (const SourceSet::Extent& extent : source_set.extents) {
    RangeSpan stretch{splitters.count_while([&](std::string_view key) { return key <= extent.first; }),
                      splitters.count_while([&](std::string_view key) {
                        return key.substr(0, extent.last.size()) <= extent.last;
                      })};
    stretch.bytes_per_range =
        static_cast<double>(extent.bytes) / static_cast<double>(stretch.last_range + 1 - stretch.first_range);
    ++counts[stretch.first_range];
    --counts[stretch.last_range + 1];
    bytes_[stretch.first_range] += stretch.bytes_per_range;
    bytes_[stretch.last_range + 1] -= stretch.bytes_per_range;
    stretches_.push_back(stretch);
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  std::partial_sum(bytes_.begin(), bytes_.end(), bytes_.begin());

  for (uint32_t range = 0; range <= splitters.size(); ++range) {
    const auto count = static_cast<size_t>(counts[range]);
    const bool listed = count <= kMostListed && count < stretches_.size();
    if (listed) few_[range];
    slices_ += listed ? count : stretches_.size();
  }
  for (size_t position = 0; position < stretches_.size(); ++position) {
    const auto end = few_.upper_bound(stretches_[position].last_range);
    for (auto at = few_.lower_bound(stretches_[position].first_range); at != end; ++at)
      at->second.push_back(source_set.sources[position]);
  }
}

pb::IdSet Coverage::sources_to_ask(uint32_t range) const {
  const auto found = few_.find(range);
  return found == few_.end() ? all_ : to_id_set(found->second);
}

std::vector<uint32_t> Coverage::slices_by_range() const {
  std::vector<uint32_t> slices(bytes_.size() - 1, static_cast<uint32_t>(stretches_.size()));
  for (const auto& [range, sources] : few_) slices[range] = static_cast<uint32_t>(sources.size());
  return slices;
}

double Coverage::share(size_t position, uint32_t range) const {
  const RangeSpan& stretch = stretches_[position];
  if (range < stretch.first_range || range > stretch.last_range) return 0;
  return stretch.bytes_per_range / std::max({bytes_[range], stretch.bytes_per_range, 1.0});
}

}  // namespace prefixsort
