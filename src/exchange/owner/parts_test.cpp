#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

using Parts = std::vector<std::pair<uint64_t, uint64_t>>;  // keys and bytes

Parts cut_parts(const KeyCounts& keys, uint64_t part_bytes) {
  TestExchange exchange({keys}, part_bytes);
  exchange.layout.set_part_bytes(part_bytes);
  const auto pulled = exchange.pull();
  Parts parts;
  while (parts.size() < pulled.metadata.parts()) {
    // One part at a time near the start, to begin reads inside a record too.
    const pb::PartSizes sizes = read_part_sizes(*pulled.segment, parts.size());
    const int taken = parts.size() < 3 ? 1 : sizes.keys_size();
    for (int at = 0; at < taken; ++at) parts.emplace_back(sizes.keys(at), sizes.bytes(at));
  }
  EXPECT_THROW(read_part_sizes(*pulled.segment, parts.size()), Error);
  return parts;
}

TEST(Parts, AreCutAsIfLineByLine) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    KeyCounts keys = count_keys(awkward_keys(seed, seed * 5));
    if (seed % 4 == 1) keys["hot"] = 20'000;
    const uint64_t part_bytes = 1 + (seed * seed % 500);
    Parts expected;
    for (const auto& [key, count] : keys) {
      for (uint64_t copy = 0; copy < count; ++copy) {
        if (expected.empty() || expected.back().second + key.size() + 1 > part_bytes) expected.emplace_back();
        ++expected.back().first;
        expected.back().second += key.size() + 1;
      }
    }
    ASSERT_EQ(cut_parts(keys, part_bytes), expected);
  }
}

TEST(Parts, HoldCountsAbove32Bits) {
  constexpr uint64_t kPart = uint64_t{5} << 30;
  EXPECT_EQ(cut_parts({{"abc", (2 * kPart) + 1}, {"d", 1}}, 4 * kPart),
            (Parts{{kPart, 4 * kPart}, {kPart, 4 * kPart}, {2, 6}}));
}

}  // namespace
}  // namespace prefixsort
