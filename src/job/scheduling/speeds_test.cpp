#include "job/scheduling/speeds.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace prefixsort {
namespace {

class Measure : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 16;

  Measure() {
    world_.nodes.assign(kNodes, {.up = true});
    world_.running_jobs = 1;
  }

  // Nodes send `usual` KB a heartbeat, or what `others` says. Each names one of the `late` at random.
  void run(int64_t for_ms, uint64_t usual, const std::map<NodeId, uint64_t>& others = {},
           const std::vector<NodeId>& late = {}) {
    for (const int64_t end_ms = now_ms_ + for_ms; now_ms_ < end_ms;) {
      now_ms_ += 400;
      for (NodeId node = 0; node < kNodes; ++node) {
        pb::Heartbeat heartbeat;
        heartbeat.mutable_sent()->Resize(kCounters, 0);
        sent_[node] += 1000 * (others.contains(node) ? others.at(node) : usual);
        heartbeat.set_sent(index_of(Counter::kSort), sent_[node]);
        if (!late.empty()) heartbeat.set_waiting_on(late[random_() % late.size()]);
        speeds_.hear(node, heartbeat, now_ms_);
      }
      speeds_.judge(now_ms_);
    }
  }
  double speed(NodeId node) const { return world_.nodes[node].speed; }
  size_t slowed() const {
    return std::ranges::count_if(world_.nodes, [](const NodeView& node) { return node.speed < 1; });
  }

  World world_;
  Speeds speeds_{world_};
  std::vector<uint64_t> sent_ = std::vector<uint64_t>(kNodes);
  std::mt19937 random_{1};
  int64_t now_ms_ = 0;
};

TEST_F(Measure, SeveralSlowNodesEachGetTheirOwnSpeed) {
  run(6000, 1000, {{3, 100}, {4, 100}, {9, 500}, {12, 300}}, {3, 4, 9, 12});
  EXPECT_NEAR(speed(3), 0.1, 0.02);
  EXPECT_NEAR(speed(9), 0.5, 0.05);
  EXPECT_NEAR(speed(12), 0.3, 0.05);
  EXPECT_EQ(slowed(), 4);
}

TEST_F(Measure, OneThatSetsThePaceOfAllIsSlowEvenIfTheRestHadOnlyASecondToShowTheirSpeed) {
  run(1600, 1000, {{0, 100}});
  run(4000, 100, {}, {0});
  EXPECT_TRUE(world_.nodes[0].is_slow());
  EXPECT_EQ(slowed(), 1);
}

TEST_F(Measure, OneThatIsBehindButSendsAtFullSpeedIsNotSlow) {
  run(6000, 1000);
  run(6000, 0, {{0, 900}}, {0});
  EXPECT_TRUE(world_.nodes[0].is_behind);
  EXPECT_EQ(slowed(), 0);
}

TEST_F(Measure, NorIsOneThatIsAskedForLittle) {
  run(6000, 1000, {{0, 10}});
  EXPECT_EQ(slowed(), 0);
}

TEST_F(Measure, NorAreAnyWhileAllAreLate) {
  run(2000, 1000);
  run(6000, 300, {}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
  EXPECT_EQ(slowed(), 0);
}

TEST_F(Measure, ABriefPauseCountsForNothing) {
  run(3600, 1000);
  for (int beat = 0; beat < 12; ++beat) {
    run(400, 1000, {{0, beat < 3 ? 0 : 1000}}, {0});
    EXPECT_EQ(slowed(), 0);
  }
}

TEST_F(Measure, TheOldBytesOfANodeThatReportsInAreNoSpeed) {
  std::ranges::fill(sent_, 1 << 30);
  run(6000, 1000, {{0, 900}}, {0});
  EXPECT_EQ(slowed(), 0);
}

TEST_F(Measure, ASpeedOutlastsItsJobUntilItIsDisprovedOrOld) {
  run(6000, 1000, {{0, 100}, {1, 100}}, {0, 1});
  world_.running_jobs = 0;
  run(60'000, 0);
  EXPECT_EQ(slowed(), 2);
  world_.running_jobs = 1;
  run(4000, 1000, {{1, 0}});
  EXPECT_EQ(speed(0), 1);
  EXPECT_LT(speed(1), 1);
  run(400'000, 0);
  EXPECT_EQ(slowed(), 0);
}

}  // namespace
}  // namespace prefixsort
