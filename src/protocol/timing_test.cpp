#include "protocol/timing.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr size_t kMostNodes = 10'000;

TEST(TimingTest, ASilentNodeIsNoticedInFiveSecondsAtAnySize) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes) {
    const int64_t watched_ms = kWatchGapMs + tick_ms(nodes) + kWatchTimeoutMs + kSummonsMs;
    const int64_t unwatched_ms = kUnwatchedGapMs + kSummonsMs;
    const int64_t worst_ms = is_watched(nodes) ? std::max(watched_ms, unwatched_ms) : silence_limit_ms(nodes);
    ASSERT_LE(worst_ms + (2 * kLeaderTickMs), 5000) << nodes;
  }
}

TEST(TimingTest, ASoundNodeHasTimeToAnswerBeforeAnythingGivesItUp) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes) {
    ASSERT_LT(heartbeat_gap_ms(nodes) + tick_ms(nodes), overdue_limit_ms(nodes)) << nodes;
    ASSERT_LT(overdue_limit_ms(nodes) + kLeaderStallMs, silence_limit_ms(nodes)) << nodes;
    ASSERT_LT(tick_ms(nodes) + kLeaderStallMs, kSummonsMs / 2) << nodes;
    ASSERT_LT(silence_limit_ms(nodes), link_patience_ms(nodes)) << nodes;
    ASSERT_LT(link_patience_ms(nodes), funds_patience_ms(nodes)) << nodes;
  }
}

TEST(TimingTest, ClientsOutwaitAChangeOfLeader) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes) {
    const int64_t election_ms = silence_limit_ms(keeper_pace(nodes));
    ASSERT_LT(election_ms + assembly_ms(nodes), kClientPatienceMs) << nodes;
  }
  // A pin survives several renewals that are lost.
  EXPECT_GE(kPinMs, 4 * kPinRenewalMs);
}

TEST(TimingTest, ANodeAndItsWatchersAreFarApartInTheList) {
  for (size_t nodes = 3; nodes <= kMostNodes; ++nodes) {
    if (!is_watched(nodes)) continue;
    ASSERT_GE(std::min({watch_stride(nodes, 0), watch_stride(nodes, 1) - watch_stride(nodes, 0),
                        nodes - watch_stride(nodes, 1)}),
              nodes / 4);
  }
}

}  // namespace
}  // namespace prefixsort
