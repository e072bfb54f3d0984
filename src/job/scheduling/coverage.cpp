#include "job/scheduling/coverage.h"

#include <algorithm>
#include <numeric>

namespace prefixsort {
namespace {

// Longer lists would cost the leader ranges x sources.
constexpr size_t kMostListed = 32;

}  // namespace

Coverage::Coverage(const SourceSet& source_set, const KeyList& splitters)
    : all_(source_set.set),
      sources_(source_set.extents.size()),
      missing_(source_set.missing),
      ranges_(splitters.size() + 1) {
  std::vector<std::pair<size_t, size_t>> spans;  // each source's first and last range
  std::vector<int64_t> counts(splitters.size() + 2);
  for (const SourceSet::Extent& extent : source_set.extents) {
    const auto [first, last] =
        spans.emplace_back(splitters.count_while([&](std::string_view key) { return key <= extent.first; }),
                           splitters.count_while([&](std::string_view key) {
                             return key.substr(0, extent.last.size()) <= extent.last;
                           }));
    ++counts[first];
    --counts[last + 1];
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());

  for (uint32_t range = 0; range <= splitters.size(); ++range) {
    const auto count = static_cast<size_t>(counts[range]);
    const bool listed = count <= kMostListed && count < sources_;
    has_few_.push_back(listed);
    if (listed && count > 0) few_[range];
    slices_ += (listed ? count : sources_) + missing_;
  }
  for (size_t position = 0; position < sources_; ++position) {
    const auto [first, last] = spans[position];
    for (auto at = few_.lower_bound(first), end = few_.upper_bound(last); at != end; ++at) {
      at->second.push_back(source_set.sources[position]);
      if (!source_set.is_open) continue;
      float& place = places_[at->first];
      place = std::max(place, static_cast<float>(at->first - first) / static_cast<float>(last + 1 - first));
    }
  }
}

float Coverage::place(uint32_t range) const {
  const auto found = places_.find(range);
  return found != places_.end() ? found->second : static_cast<float>(range) / static_cast<float>(ranges_);
}

pb::IdSet Coverage::sources_to_ask(uint32_t range) const {
  return has_few_[range] ? to_id_set(listed(range)) : all_;
}

uint32_t Coverage::slices(uint32_t range) const {
  return (has_few_[range] ? listed(range).size() : sources_) + missing_;
}

}  // namespace prefixsort
