#include "text/prefix_code.h"

#include <algorithm>
#include <queue>

#include "base/error.h"

namespace prefixsort::text {

// Rare symbols count as commoner and commoner, until the tree is flat enough.
std::string code_lengths(std::span<const uint32_t> counts, unsigned most_bits) {
  for (uint64_t least = 1;; least += 1 + (least / 2)) {
    using Tree = std::pair<uint64_t, size_t>;  // its weight and its root
    std::priority_queue<Tree, std::vector<Tree>, std::greater<>> trees;
    for (const uint64_t count : counts) trees.emplace(std::max(count, least), trees.size());
    std::vector<size_t> parents(counts.size());
    while (trees.size() > 1) {
      uint64_t weight = 0;
      for (int child = 0; child < 2; ++child, trees.pop()) {
        weight += trees.top().first;
        parents[trees.top().second] = parents.size();
      }
      trees.emplace(weight, parents.size());
      parents.push_back(0);
    }
    std::string depths(parents.size(), '\0');
    for (size_t node = parents.size(); node-- > 1;)
      depths[node - 1] = static_cast<char>(depths[parents[node - 1]] + 1);
    depths.resize(counts.size());
    if (std::ranges::all_of(depths, [&](uint8_t bits) { return bits <= most_bits; })) return depths;
  }
}

std::vector<uint16_t> codes_of(std::string_view lengths, unsigned most_bits) {
  constexpr uint32_t kRoom = 1U << 16;
  std::vector<uint16_t> codes(lengths.size());
  uint64_t used = 0;
  size_t given = 0;
  for (unsigned bits = 0; bits <= most_bits; ++bits) {
    for (size_t at = 0; at < lengths.size(); ++at) {
      if (static_cast<uint8_t>(lengths[at]) != bits) continue;
      codes[at] = __builtin_bitreverse16(static_cast<uint16_t>(used));
      used += kRoom >> bits;
      ++given;
    }
  }
  if (used > kRoom || given < codes.size()) fail(Fault::kCorrupt, "a text model's prefix code is damaged");
  return codes;
}

}  // namespace prefixsort::text
