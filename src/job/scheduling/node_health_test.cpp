#include "job/scheduling/node_health.h"

#include <gtest/gtest.h>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

class Health : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 10;

  Health() { world_.nodes.assign(kNodes, {.up = true}); }

  void pass_ms(int64_t time_ms) {
    world_.now_ms += time_ms;
    health_.update();
  }
  void finish(NodeId node, uint64_t weight) { health_.note_end(node, weight, 1000); }
  // For 12 s, each node does a range a second but the first, which needs six.
  void run_with_a_slow_node() {
    pass_ms(0);
    for (NodeId node = 0; node < 2 * kNodes; ++node) health_.note_start(node % kNodes, 10);
    for (int second = 1; second <= 12; ++second) {
      pass_ms(1000);
      for (NodeId node = second % 6 == 0 ? 0 : 1; node < kNodes; ++node) {
        finish(node, 10);
        health_.note_start(node, 10);
      }
    }
  }
  unsigned slots(NodeId node) const {
    unsigned load = 0;
    while (load < 5 && health_.may_own(node, load)) ++load;
    return load;
  }

  std::vector<NodeId> stragglers() const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < kNodes; ++node) {
      if (health_.is_straggler(node)) nodes.push_back(node);
    }
    return nodes;
  }
  // All send 1,000 bytes a tick for `free_ms`. Then they wait on the first for 4 s, while it sends `bytes`.
  void hold_up(int64_t free_ms, uint64_t bytes) {
    pass_ms(10'000);
    for (NodeId node = 0; node < kNodes; ++node) health_.note_start(node, 10);
    for (int64_t time_ms = 0; time_ms <= free_ms + 4000; time_ms += 200) {
      const bool held_up = time_ms >= free_ms;
      for (NodeView& node : world_.nodes) {
        node.sent_bytes += !held_up ? 1000 : &node == world_.nodes.data() ? bytes : 0;
        node.waiting_on = held_up ? 0 : kNoNode;
      }
      pass_ms(200);
    }
    EXPECT_EQ(health_.holdup(), 0U);
  }

  World world_;
  JobFiles files_;
  JobSetting job_{.range_slots = 5, .world = world_, .files = files_};
  NodeHealth health_{job_};
};

TEST_F(Health, AnOriginWithALongQueueOwnsNothingAndThenGetsItsSlotsBackOneByOne) {
  world_.nodes[3].serving_wait_ms = 2000;
  pass_ms(1000);
  EXPECT_EQ(slots(3), 0);
  EXPECT_TRUE(health_.is_strained(3));
  EXPECT_EQ(slots(4), 5);
  world_.nodes[3].serving_wait_ms = 0;
  for (unsigned expected = 1; expected <= 5; ++expected) {
    pass_ms(overdue_limit_ms(kNodes));
    EXPECT_EQ(slots(3), expected);
  }
  EXPECT_FALSE(health_.is_strained(3));
}

TEST_F(Health, QueuesEverywhereHoldNobodyBack) {
  for (NodeId node = 0; node < kNodes; ++node) world_.nodes[node].serving_wait_ms = 1000 + (100 * node);
  pass_ms(1000);
  for (NodeId node = 0; node < kNodes; ++node) EXPECT_EQ(slots(node), 5);
}

TEST_F(Health, ASlowSorterSitsOutTheFirstRanges) {
  for (NodeId node = 0; node < kNodes; ++node) job_.sort_ms[node] = node == 7 ? 30'000 : 15'000 + node;
  pass_ms(0);
  EXPECT_EQ(slots(7), 0);
  EXPECT_EQ(slots(9), 5);
}

TEST_F(Health, WithFewerRangesThanNodesTheFirstToFinishMakesNobodyALaggard) {
  pass_ms(0);
  for (const NodeId node : {0, 1, 2}) health_.note_start(node, 300);
  pass_ms(5000);
  finish(0, 300);
  pass_ms(1000);
  EXPECT_TRUE(stragglers().empty());
  EXPECT_LT(health_.busy_for_ms(1, 300), health_.range_ms(9, 300));
}

TEST_F(Health, ASlowOwnerHoldsFewerRanges) {
  run_with_a_slow_node();
  pass_ms(200);
  EXPECT_EQ(slots(0), 2);
  EXPECT_EQ(slots(1), 5);
  EXPECT_GT(health_.busy_for_ms(0, 20), 2 * health_.range_ms(1, 10));
}

TEST_F(Health, ANodeThatStallsIsNamedButNotIfAllDo) {
  run_with_a_slow_node();
  pass_ms(60'000);
  EXPECT_TRUE(stragglers().empty());
  health_.forgive_delays();
  for (int second = 0; second < 10; ++second) {
    pass_ms(1000);
    for (NodeId node = 1; node < kNodes; ++node) {
      finish(node, 10);
      health_.note_start(node, 10);
    }
  }
  EXPECT_EQ(stragglers(), std::vector<NodeId>{0});
}

TEST_F(Health, AnOriginThatIsBehindButSendsAtFullSpeedIsNotSlow) {
  hold_up(6000, 900);
  EXPECT_FALSE(health_.holdup_is_slow(3000));
  EXPECT_TRUE(stragglers().empty());
}

TEST_F(Health, OneThatSendsSlowlyIsEvenIfTheRestHadOnlyASecondToShowTheirSpeed) {
  hold_up(1000, 100);
  EXPECT_TRUE(health_.holdup_is_slow(3000));
  EXPECT_EQ(stragglers(), std::vector<NodeId>{0});
}

TEST_F(Health, TheOldBytesOfANodeThatReportsInAreNoSpeed) {
  pass_ms(1000);
  world_.nodes[5].sent_bytes = 1 << 30;
  ++world_.version;
  hold_up(6000, 900);
  EXPECT_FALSE(health_.holdup_is_slow(3000));
}

TEST_F(Health, TheLongerANodeStallsTheLongerItIsLikelyToNeed) {
  run_with_a_slow_node();
  pass_ms(200);
  EXPECT_NEAR(health_.busy_for_ms(1, 20), 1000, 200);
  pass_ms(10'000);
  EXPECT_NEAR(health_.busy_for_ms(1, 20), 10'200, 1);
}

TEST_F(Health, RangesThatBeganTogetherAreRacedOnlyOnceTheyStopEnding) {
  const auto races_last = [&] {
    return health_.is_worth_racing(health_.busy_for_ms(kNodes - 1, 10), health_.range_ms(0, 10));
  };
  pass_ms(0);
  for (NodeId node = 0; node < kNodes; ++node) health_.note_start(node, 10);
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
