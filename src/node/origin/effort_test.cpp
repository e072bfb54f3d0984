#include "node/origin/effort.h"

#include <gtest/gtest.h>

#include "format/test_models.h"

namespace prefixsort {
namespace {

Packing trained_on(const char* kind, Fallback expected) {
  Packing packing{.model = model_of(generated_keys(kind, 1 << 20), 64 << 10)};
  EXPECT_EQ(packing.fallback(), expected);
  return packing;
}

TEST(CompressionEffort, ALongQueueGetsNoTextModelUntilItIsGone) {
  CompressionEffort effort(1000, [] { return false; });
  EXPECT_EQ(effort.next_codec(1, {}), Codec::kSmall);
  effort.note_wait(3000);
  for (int reply = 0; reply < 20; ++reply) EXPECT_EQ(effort.next_codec(2, {}), Codec::kBalanced);
  effort.note_wait(10);
  EXPECT_EQ(effort.next_codec(3, {}), Codec::kSmall);
}

TEST(CompressionEffort, NothingStopsAModelThatIsAboutAsFastAsZstd) {
  CompressionEffort effort(1000, [] { return false; });
  EXPECT_EQ(effort.next_codec(1, {.fast_network = true}), Codec::kNone);
  effort.note_wait(3000);
  EXPECT_EQ(effort.next_codec(2, trained_on("captures", Fallback::kNone)), Codec::kSmall);
}

TEST(CompressionEffort, BusyLinksGetTheModelHoweverLongTheQueue) {
  CompressionEffort effort(1000, [] { return true; });
  effort.note_wait(3000);
  const Packing packing = trained_on("urls", Fallback::kChain);
  for (int64_t now_ms = 0; now_ms < 9000; now_ms += 500)
    EXPECT_EQ(effort.next_codec(now_ms, packing), Codec::kSmall);
}

// Returns the codec after so many periods.
Codec follow(EffortLevel& level, bool cores_are_the_limit, int periods, const Packing& packing = {}) {
  for (int period = 0; period < periods; ++period) level.follow(cores_are_the_limit, packing);
  return level.codec(packing);
}

TEST(EffortLevel, RidesOutShortBurstsButNotLongOnes) {
  EffortLevel level;
  for (int burst = 0; burst < 10; ++burst) {
    EXPECT_EQ(follow(level, true, 2), Codec::kSmall);
    EXPECT_EQ(follow(level, false, 2), Codec::kSmall);
  }
  EXPECT_EQ(follow(level, true, 3), Codec::kBalanced);
  EXPECT_EQ(follow(level, true, 30), Codec::kBalanced);
  EXPECT_EQ(follow(level, false, 1), Codec::kSmall);
}

TEST(EffortLevel, GivesWayToAChainCodeAtOnce) {
  const Packing packing = trained_on("urls", Fallback::kChain);
  EffortLevel level(packing);
  EXPECT_EQ(level.codec(packing), Codec::kSmall);
  EXPECT_EQ(follow(level, true, 1, packing), Codec::kBalanced);
}

TEST(EffortLevel, AJobForAFastNetworkPacksOnceItsLinkLeavesTheCoresIdle) {
  const Packing packing{.fast_network = true};
  EffortLevel level(packing);
  EXPECT_EQ(follow(level, true, 3, packing), Codec::kNone);
  EXPECT_EQ(level.codec({}), Codec::kBalanced) << "another job packs all the same";
  EXPECT_EQ(follow(level, false, 2, packing), Codec::kSmall);
}

}  // namespace
}  // namespace prefixsort
