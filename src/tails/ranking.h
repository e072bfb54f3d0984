#pragma once

#include <algorithm>
#include <unordered_map>
#include <vector>

namespace prefixsort::tails {

template <typename Key>
using Counts = std::unordered_map<Key, size_t>;

// Up to `most` keys that were seen `least_count` times or more, the commonest first.
template <typename Key>
std::vector<Key> commonest(const Counts<Key>& counts, size_t most, size_t least_count) {
  std::vector<std::pair<size_t, Key>> ranked;
  for (const auto& [key, count] : counts)
    if (count >= least_count) ranked.emplace_back(~count, key);
  std::ranges::sort(ranked);
  std::vector<Key> keys(std::min(most, ranked.size()));
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = std::move(ranked[i].second);
  return keys;
}

}  // namespace prefixsort::tails
