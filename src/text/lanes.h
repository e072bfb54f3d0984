// A long sequence of symbols is cut into lanes, each with a rANS stream and a history of its own. The
// reader takes them in turn, so that one lane's cache misses pass while it works on the others.

#pragma once

#include <span>

namespace prefixsort::text {

constexpr size_t kMostLanes = 4;

// A lane costs about five bytes.
inline size_t lanes_for(size_t symbols) { return symbols >= 2048 ? kMostLanes : 1; }

// The last lane also takes what is left over.
template <typename Symbol>
std::span<Symbol> lane_of(std::span<Symbol> all, size_t lane, size_t lanes) {
  const size_t each = all.size() / lanes;
  return all.subspan(lane * each, lane + 1 < lanes ? each : std::dynamic_extent);
}

}  // namespace prefixsort::text
