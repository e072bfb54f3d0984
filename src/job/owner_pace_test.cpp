#include "job/owner_pace.h"

#include <gtest/gtest.h>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

class Pace : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 10;
  static constexpr uint64_t kTotalWeight = 1000;

  Pace() { world_.nodes.assign(kNodes, {.up = true}); }

  void pass_ms(int64_t time_ms, uint64_t unsafe_weight = kTotalWeight) {
    job_.now_ms += time_ms;
    pace_.update(unsafe_weight, kTotalWeight);
  }
  unsigned slots(NodeId node) const {
    unsigned load = 0;
    while (load < 5 && pace_.may_own(node, load, 10)) ++load;
    return load;
  }

  World world_;
  JobFiles files_;
  JobSetting job_{.world = world_, .files = files_};
  OwnerPace pace_{job_};
};

TEST_F(Pace, AnOriginWithALongQueueOwnsNothingAndThenGetsItsSlotsBackOneByOne) {
  world_.nodes[3].serving_wait_ms = 2000;
  pass_ms(1000);
  EXPECT_EQ(slots(3), 0);
  EXPECT_TRUE(pace_.lags(3));
  EXPECT_EQ(slots(4), 5);
  world_.nodes[3].serving_wait_ms = 0;
  for (unsigned expected = 1; expected <= 5; ++expected) {
    pass_ms(overdue_limit_ms(kNodes));
    EXPECT_EQ(slots(3), expected);
  }
  EXPECT_FALSE(pace_.lags(3));
}

TEST_F(Pace, QueuesEverywhereHoldNobodyBack) {
  for (NodeId node = 0; node < kNodes; ++node) world_.nodes[node].serving_wait_ms = 1000 + (100 * node);
  pass_ms(1000);
  for (NodeId node = 0; node < kNodes; ++node) EXPECT_EQ(slots(node), 5);
}

TEST_F(Pace, ASlowSorterSitsOutTheFirstRanges) {
  for (NodeId node = 0; node < kNodes; ++node) job_.sort_ms[node] = node == 7 ? 30'000 : 15'000 + node;
  pass_ms(0);
  EXPECT_EQ(slots(7), 0);
  EXPECT_EQ(slots(9), 5);
}

TEST_F(Pace, WithFewerRangesThanNodesTheFirstToFinishMakesNobodyALaggard) {
  pass_ms(0);
  for (const NodeId node : {0, 1, 2}) pace_.note_start(node, 300);
  pace_.note_end(0, 300);
  pace_.note_finish(0, 300);
  pass_ms(1000, 700);
  EXPECT_FALSE(pace_.lags(1));
  EXPECT_FALSE(pace_.lags(9));
}

TEST_F(Pace, ASlowOwnerGetsNoRangeThatWouldOutlastTheRest) {
  pass_ms(0);
  for (NodeId node = 0; node < kNodes; ++node) {
    pace_.note_finish(node, node == 0 ? 15 : 75);
    pace_.note_start(node, 10);
    pace_.note_start(node, 10);
  }
  pass_ms(1000, 310);
  EXPECT_FALSE(pace_.may_own(0, 2, 10));
  EXPECT_TRUE(pace_.lags(0));
  EXPECT_TRUE(pace_.may_own(1, 2, 10));
  // With the rest idle, nobody is refused: they may be unable to take it.
  for (NodeId node = 1; node < kNodes; ++node) {
    pace_.note_end(node, 10);
    pace_.note_end(node, 10);
  }
  pass_ms(1000, 30);
  EXPECT_TRUE(pace_.may_own(0, 2, 10));
}

}  // namespace
}  // namespace prefixsort
