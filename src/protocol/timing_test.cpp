#include "protocol/timing.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr size_t kMostNodes = 10'000;

TEST(TimingTest, TheLeaderTakesEightyHeartbeatsASecondAtAnySize) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes)
    ASSERT_LE(1000 * static_cast<int64_t>(nodes) / heartbeat_gap_ms(nodes), 80) << nodes;
}

// As docs/durability.md gives them.
TEST(TimingTest, ASilentNodeIsGivenUpWithinTheDocumentedTimes) {
  EXPECT_EQ(silence_limit_ms(32), 4000);
  EXPECT_LE(silence_limit_ms(150), 6000);
  EXPECT_LE(silence_limit_ms(800), 18'000);
  EXPECT_LE(longest_silence_ms(800) - silence_limit_ms(800), 16'000);
}

TEST(TimingTest, ASoundNodeHasTimeToAnswerBeforeAnythingGivesItUp) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes) {
    ASSERT_LT(heartbeat_gap_ms(nodes) + tick_ms(nodes), overdue_limit_ms(nodes)) << nodes;
    ASSERT_LT(overdue_limit_ms(nodes) + kLeaderStallMs, silence_limit_ms(nodes)) << nodes;
    ASSERT_LT(silence_limit_ms(nodes), link_patience_ms(nodes)) << nodes;
    ASSERT_LT(link_patience_ms(nodes), funds_patience_ms(nodes)) << nodes;
  }
}

TEST(TimingTest, ClientsOutwaitAChangeOfLeader) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes) {
    const int64_t election_ms = silence_limit_ms(kKeeperPace);
    const int64_t roll_call_ms = static_cast<int64_t>((nodes / kRollCallsPerTick) + 1) * kLeaderTickMs;
    ASSERT_LT(election_ms + roll_call_ms + kGatheringMs, kClientPatienceMs) << nodes;
  }
  // A pin survives several renewals that are lost.
  EXPECT_GE(kPinMs, 4 * kPinRenewalMs);
}

}  // namespace
}  // namespace prefixsort
