#include "node/effort.h"

#include <gtest/gtest.h>

#include "gen/test_keys.h"

namespace prefixsort {
namespace {

Packing trained_on(const char* kind, Fallback expected) {
  const std::string stored = TextModel::train(generated_lines(kind, 1 << 20), 64 << 10, true);
  Packing packing{.model = std::make_shared<TextModel>(stored)};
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

void follow(EffortLevel& level, double idle_share, int periods, const Packing& packing = {}) {
  for (int period = 0; period < periods; ++period) level.follow(idle_share, packing);
}

TEST(EffortLevel, FallsWithinFiveBusyPeriodsAndComesBack) {
  EffortLevel level;
  follow(level, 0, 2);
  EXPECT_EQ(level.get({}), 1);
  follow(level, 0, 3);
  EXPECT_LT(level.get({}), 0.1);
  EXPECT_GT(level.get({}), 0);
  follow(level, 0.3, 6);
  EXPECT_EQ(level.get({}), 1);
}

TEST(EffortLevel, BesideAChainCodeTheModelWaitsForIdleCores) {
  const Packing packing = trained_on("urls", Fallback::kChain);
  EffortLevel level(packing);
  follow(level, 0.05, 3, packing);
  EXPECT_EQ(level.get(packing), 0);
  follow(level, 0.7, 1, packing);
  EXPECT_EQ(level.get(packing), 1);
  follow(level, 0, 9, packing);
  EXPECT_EQ(level.get(packing), 0);
}

TEST(EffortLevel, AJobForAFastNetworkPacksOnceItsLinkLeavesTheCoresIdle) {
  const Packing packing{.fast_network = true};
  EffortLevel level(packing);
  follow(level, 0, 3, packing);
  EXPECT_EQ(level.get(packing), -1);
  EXPECT_GT(level.get({}), 0) << "another job packs all the same";
  follow(level, 0.7, 2, packing);
  EXPECT_EQ(level.get(packing), 1);
}

TEST(EffortLevel, CountsAllIdleTimeHoweverUnevenlyItComes) {
  EffortLevel level;
  for (int burst = 0; burst < 10; ++burst) {
    follow(level, 0.4, 1);
    follow(level, 0, 2);
    EXPECT_EQ(level.get({}), 1);
  }
}

TEST(EffortLevel, RidesOutShortBursts) {
  EffortLevel level;
  for (int burst = 0; burst < 10; ++burst) {
    follow(level, 0.3, 5);
    follow(level, 0, 2);
    EXPECT_EQ(level.get({}), 1);
  }
}

}  // namespace
}  // namespace prefixsort
