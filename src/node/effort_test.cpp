#include "node/effort.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

TEST(CompressionEffort, ALongQueueGetsNoTextModelUntilItIsGone) {
  CompressionEffort effort(1000);
  EXPECT_TRUE(effort.take_turn(1));
  effort.note_wait(3000);
  for (int reply = 0; reply < 20; ++reply) EXPECT_FALSE(effort.take_turn(2));
  effort.note_wait(10);
  EXPECT_TRUE(effort.take_turn(3));
}

TEST(CompressionEffort, NothingStopsAModelThatIsAboutAsFastAsZstd) {
  CompressionEffort effort(1000);
  EXPECT_FALSE(effort.take_turn(1, Fallback::kChain));
  effort.note_wait(3000);
  EXPECT_TRUE(effort.take_turn(2, Fallback::kNone));
}

void follow(ModelShare& share, double idle_share, int periods) {
  for (int period = 0; period < periods; ++period) share.follow(idle_share);
}

TEST(ModelShare, FallsWithinFiveBusyPeriodsAndComesBack) {
  ModelShare share = ModelShare::beside_zstd();
  follow(share, 0, 2);
  EXPECT_EQ(share.get(), 1);
  follow(share, 0, 3);
  EXPECT_LT(share.get(), 0.1);
  EXPECT_GT(share.get(), 0);
  follow(share, 0.3, 6);
  EXPECT_EQ(share.get(), 1);
}

TEST(ModelShare, BesideAChainCodeItWaitsForIdleCores) {
  ModelShare share = ModelShare::beside_chain();
  follow(share, 0.05, 3);
  EXPECT_EQ(share.get(), 0);
  follow(share, 0.7, 1);
  EXPECT_EQ(share.get(), 1);
  follow(share, 0, 4);
  EXPECT_EQ(share.get(), 0);
}

TEST(ModelShare, CountsAllIdleTimeHoweverUnevenlyItComes) {
  ModelShare share = ModelShare::beside_zstd();
  for (int burst = 0; burst < 10; ++burst) {
    follow(share, 0.4, 1);
    follow(share, 0, 2);
    EXPECT_EQ(share.get(), 1);
  }
}

TEST(ModelShare, RidesOutShortBursts) {
  ModelShare share = ModelShare::beside_zstd();
  for (int burst = 0; burst < 10; ++burst) {
    follow(share, 0.3, 5);
    follow(share, 0, 2);
    EXPECT_EQ(share.get(), 1);
  }
}

}  // namespace
}  // namespace prefixsort
