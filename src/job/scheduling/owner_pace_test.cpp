#include "job/scheduling/owner_pace.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

class Pace : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 10;

  Pace() { world_.nodes.assign(kNodes, {.up = true}); }

  void pass_ms(int64_t time_ms) {
    world_.now_ms += time_ms;
    pace_.update();
  }
  void finish(NodeId node, uint64_t weight) { pace_.note_end(node, weight, 1000); }
  // For 12 s, each node does a range a second but the first, which needs six.
  void run_with_a_slow_node() {
    pass_ms(0);
    for (NodeId node = 0; node < 2 * kNodes; ++node) pace_.note_start(node % kNodes, 10);
    for (int second = 1; second <= 12; ++second) {
      pass_ms(1000);
      for (NodeId node = second % 6 == 0 ? 0 : 1; node < kNodes; ++node) {
        finish(node, 10);
        pace_.note_start(node, 10);
      }
    }
  }
  unsigned slots(NodeId node) const {
    unsigned load = 0;
    while (load < 5 && pace_.may_own(node, load)) ++load;
    return load;
  }

  std::vector<NodeId> stragglers() const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < kNodes; ++node) {
      if (pace_.is_straggler(node)) nodes.push_back(node);
    }
    return nodes;
  }

  World world_;
  JobFiles files_;
  JobSetting job_{.range_slots = 5, .world = world_, .files = files_};
  OwnerPace pace_{job_};
};

TEST_F(Pace, WithFewerRangesThanNodesTheFirstToFinishMakesNobodyALaggard) {
  pass_ms(0);
  for (const NodeId node : {0, 1, 2}) pace_.note_start(node, 300);
  pass_ms(5000);
  finish(0, 300);
  pass_ms(1000);
  EXPECT_TRUE(stragglers().empty());
  EXPECT_LT(pace_.busy_for_ms(1, 300), pace_.range_ms(9, 300));
}

TEST_F(Pace, ASlowOwnerHoldsFewerRanges) {
  run_with_a_slow_node();
  pass_ms(200);
  EXPECT_EQ(slots(0), 2);
  EXPECT_EQ(slots(1), 5);
  EXPECT_GT(pace_.busy_for_ms(0, 20), 2 * pace_.range_ms(1, 10));
}

TEST_F(Pace, ANodeThatStallsIsNamedButNotIfAllDo) {
  run_with_a_slow_node();
  pass_ms(60'000);
  EXPECT_TRUE(stragglers().empty());
  pace_.forgive_delays();
  for (int second = 0; second < 10; ++second) {
    pass_ms(1000);
    for (NodeId node = 1; node < kNodes; ++node) {
      finish(node, 10);
      pace_.note_start(node, 10);
    }
  }
  EXPECT_EQ(stragglers(), std::vector<NodeId>{0});
}

TEST_F(Pace, TheLongerANodeStallsTheLongerItIsLikelyToNeed) {
  run_with_a_slow_node();
  pass_ms(200);
  EXPECT_NEAR(pace_.busy_for_ms(1, 20), 1000, 200);
  pass_ms(10'000);
  EXPECT_NEAR(pace_.busy_for_ms(1, 20), 10'200, 1);
}

TEST_F(Pace, RangesThatBeganTogetherAreRacedOnlyOnceTheyStopEnding) {
  const auto races_last = [&] {
    return pace_.is_worth_racing(pace_.busy_for_ms(kNodes - 1, 10), pace_.range_ms(0, 10));
  };
  pass_ms(0);
  for (NodeId node = 0; node < kNodes; ++node) pace_.note_start(node, 10);
  for (NodeId node = 0; node < kNodes / 2; ++node) {
    pass_ms(node < 4 ? 1000 : 15'000);
    finish(node, 10);
    pass_ms(1000);
    EXPECT_FALSE(races_last()) << node;
  }
  pass_ms(5000);
  EXPECT_TRUE(races_last());
}

}  // namespace
}  // namespace prefixsort
