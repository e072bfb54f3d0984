#include "exchange/planning/heavy_ranges.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "exchange/planning/sampling.h"

namespace prefixsort {
namespace {

// Each key weighs 10.
KeyList sample_of(uint64_t from, uint64_t to, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Ids numbers(count);
  std::ranges::generate(numbers, [&] { return from + (random() % (to - from)); });
  std::ranges::sort(numbers);
  KeyList sample;
  for (const uint64_t number : numbers) sample.add(fmt::format("{:09}", number), 10);
  return sample;
}

std::vector<std::string> keys_of(const KeyList& list) {
  std::vector<std::string> keys;
  for (KeyList::Cursor cursor(list); cursor.next();) keys.emplace_back(cursor.entry().key);
  return keys;
}

constexpr uint64_t kEnd = 1'000'000'000;

TEST(HeavyRanges, LateKeysLikeTheOthersSplitNothingEvenWithFewSamples) {
  const KeyList early = sample_of(0, kEnd, 6 * 5000, 1);
  const pb::Plan plan = choose_splitters(early, 5000, 1 << 20);
  const SplitPlan split = split_heavy_ranges(plan, early.total_count(), sample_of(0, kEnd, 2 * 5000, 2));
  EXPECT_TRUE(split.heavy.empty());
  EXPECT_EQ(split.plan.splitters(), plan.splitters());
}

TEST(HeavyRanges, LateKeysThatNoSampleSawGetRangesOfTheUsualSize) {
  const KeyList early = sample_of(kEnd / 4, kEnd / 2, 4800, 1);
  const pb::Plan plan = choose_splitters(early, 100, 1 << 20);
  const std::vector<std::string> earlier = keys_of(KeyList(plan.splitters()));
  // Before all, within a range or two, and after all.
  for (const uint64_t from : {uint64_t{0}, kEnd / 3, kEnd - 100'000}) {
    const SplitPlan split =
        split_heavy_ranges(plan, early.total_count(), sample_of(from, from + 100'000, 1600, 2));
    const std::vector<std::string> splitters = keys_of(KeyList(split.plan.splitters()));
    EXPECT_TRUE(std::ranges::includes(splitters, earlier));
    EXPECT_NEAR(static_cast<double>(splitters.size() - earlier.size()), 24, 1);
    ASSERT_EQ(split.pieces.size(), earlier.size() + 1);
    EXPECT_EQ(std::reduce(split.pieces.begin(), split.pieces.end()), splitters.size() + 1);
    EXPECT_EQ(split.plan.weights_size(), splitters.size() + 1);
    EXPECT_LE(std::ranges::max(split.plan.weights()), std::ranges::max(plan.weights()));
    for (size_t range = 0, at = 0; range < earlier.size(); ++range)
      EXPECT_EQ(splitters[(at += split.pieces[range]) - 1], earlier[range]);
  }
}

}  // namespace
}  // namespace prefixsort
