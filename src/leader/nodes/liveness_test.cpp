#include "leader/nodes/liveness.h"

#include <gtest/gtest.h>

#include <functional>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

class LivenessTest : public testing::Test {
 protected:
  using Nodes = std::function<bool(NodeId)>;

  void start(size_t nodes, uint32_t nodes_a_machine = 1) {
    for (NodeId node = 0; node < nodes; ++node)
      world_.nodes.push_back({.machine = node / nodes_a_machine, .up = true});
    liveness_.add_nodes();
    pass(2 * heartbeat_gap_ms(nodes));
  }

  // Lets time pass, in which all but the quiet nodes send heartbeats.
  void pass(int64_t duration_ms, const Nodes& quiet = [](NodeId) { return false; }) {
    due_ms_.resize(world_.nodes.size());
    for (const int64_t end_ms = now_ms_ + duration_ms; now_ms_ < end_ms;) {
      now_ms_ += kLeaderTickMs;
      for (NodeId node = 0; node < due_ms_.size(); ++node) {
        if (quiet(node) || now_ms_ < due_ms_[node]) continue;
        due_ms_[node] = now_ms_ + heartbeat_gap_ms(node == 0 ? kKeeperPace : due_ms_.size());
        liveness_.hear_heartbeat(node, now_ms_);
      }
      judge();
      for (NodeId node = 0; node < due_ms_.size(); ++node) {
        losses_ += world_.up(node) && liveness_.silent(node) ? 1 : 0;
        world_.nodes[node].up = !liveness_.silent(node);
      }
    }
  }
  void judge() {
    liveness_.judge(now_ms_, [&](NodeId node) { return world_.up(node); });
  }
  static Nodes only(NodeId one) {
    return [=](NodeId node) { return node == one; };
  }
  // From its last heartbeat.
  int64_t time_to_lose(NodeId node, const Nodes& quiet) {
    while (!liveness_.silent(node)) pass(kLeaderTickMs, quiet);
    return now_ms_ - kLeaderTickMs - liveness_.heard_ms(node);
  }

  int64_t now_ms_ = 1'000'000;
  World world_;
  Liveness liveness_{world_, 0, now_ms_};
  std::vector<int64_t> due_ms_;
  unsigned losses_ = 0;
};

TEST_F(LivenessTest, ACalmLeaderOfAFewNodesGivesOneUpAfterFourSeconds) {
  start(16);
  EXPECT_EQ(time_to_lose(3, only(3)), 4000);
  EXPECT_EQ(losses_, 1U);
}

TEST_F(LivenessTest, AmongThousandsItTakesTheSilenceLimit) {
  start(2800);
  EXPECT_EQ(time_to_lose(3, only(3)), silence_limit_ms(2800));
}

TEST_F(LivenessTest, AnyFrameProvesLife) {
  start(16);
  for (int second = 0; second < 60; ++second) {
    liveness_.hear(3, now_ms_);
    pass(1000, only(3));
    ASSERT_FALSE(liveness_.overdue(3));
  }
}

TEST_F(LivenessTest, ANodeThatGetsSlowerAndSlowerIsNotLost) {
  start(28);
  for (const int64_t delay_ms : {2000, 6000, 16'000}) {
    pass(delay_ms, only(3));
    pass(kLeaderTickMs);
  }
  EXPECT_EQ(losses_, 0U);
}

TEST_F(LivenessTest, OneLateMachineBuysNoTimeForAnother) {
  start(16, 4);
  pass(3000, [](NodeId node) { return node / 4 == 1; });
  EXPECT_EQ(time_to_lose(8, [](NodeId node) { return node / 4 == 2; }), 4000);
}

TEST_F(LivenessTest, TwoLateMachinesBuyTimeForAllUntilThatHasFaded) {
  start(28);
  for (const NodeId node : {1, 2}) pass(2400, only(node));
  pass(7000, only(3));
  EXPECT_EQ(losses_, 0U);
  pass(120'000);
  EXPECT_EQ(time_to_lose(4, only(4)), 4000);
}

TEST_F(LivenessTest, OutagesAreNoLateness) {
  start(16);
  for (const NodeId node : {1, 2}) pass(30'000, only(node));
  EXPECT_EQ(time_to_lose(3, only(3)), 4000);
}

TEST_F(LivenessTest, WhenManyAreLateAtOnceTheLeaderWaitsLongerUpToALimit) {
  start(16);
  const int64_t waited_ms = time_to_lose(3, [](NodeId node) { return node > 0; });
  EXPECT_GT(waited_ms, 15'000);
  EXPECT_LE(waited_ms, longest_silence_ms(16));
}

TEST_F(LivenessTest, ALeaderWhoseOwnLoopRanLateBlamesNobodyAndWaitsLonger) {
  start(16);
  now_ms_ += 3000;
  judge();
  EXPECT_FALSE(liveness_.overdue(3));
  pass(9000, only(3));
  EXPECT_EQ(losses_, 0U);
}

TEST_F(LivenessTest, ALeaderThatDoesNotHearItselfLosesNobody) {
  start(16);
  pass(60'000, [](NodeId) { return true; });
  pass(5000);
  EXPECT_EQ(losses_, 0U);
}

TEST_F(LivenessTest, NorDoesOneThatHearsItselfSteadilyButLate) {
  start(4);
  liveness_.note_backlog(30'000);
  pass(30'000, only(2));
  EXPECT_EQ(losses_, 0U);
  liveness_.note_backlog(0);
  pass(longest_silence_ms(4) + 100, only(2));
  EXPECT_EQ(losses_, 1U);
}

TEST_F(LivenessTest, RepliesDoNotShowThatTheLeaderCanBeDialled) {
  start(4);
  for (int second = 0; second < 9; ++second) {
    EXPECT_TRUE(second == 8 || !liveness_.hears_no_other_machine());
    for (const NodeId node : {1, 2, 3}) liveness_.hear(node, now_ms_);
    pass(1000, [](NodeId node) { return node > 0; });
  }
  EXPECT_TRUE(liveness_.hears_no_other_machine());
}

TEST_F(LivenessTest, CarriedHeartbeatsAreOnTimeButDoNotShowThatTheLeaderCanBeDialled) {
  constexpr NodeId kNodes = 100;
  start(kNodes);
  for (int64_t time_ms = 0; time_ms < 3 * silence_limit_ms(kNodes); time_ms += 1000) {
    for (NodeId node = 1; node < kNodes; ++node) liveness_.hear_carried_heartbeat(node, now_ms_);
    pass(1000, [](NodeId node) { return node > 0; });
  }
  EXPECT_TRUE(liveness_.hears_no_other_machine());
  pass(kLeaderTickMs);
  EXPECT_EQ(losses_, 0U);
  EXPECT_EQ(liveness_.limit_ms(1), silence_limit_ms(kNodes));
}

}  // namespace
}  // namespace prefixsort
