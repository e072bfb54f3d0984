#include "exchange/owner/spill_merge.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

using Merged = std::vector<std::tuple<std::string, size_t, uint64_t>>;  // key, position, count

unsigned expect_merge(const Origins& origins, uint64_t merge_bytes) {
  const TestFolder folder;
  SpillBudget budget{0, 256, folder.path(), merge_bytes};
  Scratch scratch(budget);
  std::deque<SpillBuffer> buffers;
  std::vector<const SpillBuffer*> inputs;
  Merged expected;
  for (const KeyCounts& keys : origins) {
    SpillBuffer& buffer = buffers.emplace_back(scratch);
    for (const Entry& entry : entries_of(keys)) {
      KeyRecord{entry.lcp, entry.count, entry.key.substr(entry.lcp)}.write(buffer);
      expected.emplace_back(entry.key, inputs.size(), entry.count);
    }
    buffer.seal();
    inputs.push_back(&buffer);
  }
  std::ranges::sort(expected);

  Merged merged;
  SpillMerge merge(inputs, scratch);
  for (std::string key; merge.next();) {
    key.replace(merge.entry().lcp, std::string::npos, merge.entry().key);
    merged.emplace_back(key, merge.position(), merge.entry().count);
  }
  EXPECT_EQ(merged, expected);
  return merge.earlier_passes();
}

TEST(SpillMerge, EqualsTheModelUnderAnyBudget) {
  unsigned most_passes = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Origins origins = awkward_origins(seed);
    for (size_t at = 0; at < origins.size(); ++at) ++origins[at][std::string(1000 + (at % 3), 'k')];
    most_passes = std::max(most_passes, expect_merge(origins, seed * 50));
  }
  EXPECT_GE(most_passes, 4U);
}

TEST(SpillMerge, TheLongestRecordsSetTheFanIn) {
  std::mt19937_64 random(1);
  Origins origins(64);
  for (KeyCounts& keys : origins) ++keys[random_text(random, 100)];
  EXPECT_EQ(expect_merge(origins, 0), 0U);
  for (KeyCounts& keys : origins) ++keys[random_text(random, 1000)];
  EXPECT_EQ(expect_merge(origins, 70'000), 0U);
  EXPECT_EQ(expect_merge(origins, 8500), 1U);
  EXPECT_EQ(expect_merge(origins, 4500), 2U);
}

}  // namespace
}  // namespace prefixsort
