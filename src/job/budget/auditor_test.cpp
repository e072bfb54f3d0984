#include "job/budget/auditor.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// Four nodes, of which the first reports all that the job has sent.
class Audits : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 4;
  static constexpr uint32_t kRanges = 12;

  Audits() {
    world_.nodes.assign(kNodes, {.up = true});
    pb::Plan plan;
    plan.mutable_weights()->Resize(kRanges, 1);
    budget_.set_plan(plan);
    budget_.set_sources({.sources = {1, 2, 3, 4}, .front_coded_bytes = 40 << 20, .prefix_credit = 4 << 20},
                        {kNodes, 3}, std::vector<uint32_t>(kRanges, kNodes));
  }

  // Returns whether an audit was held.
  bool audit_if_due(uint64_t sent_bytes) {
    auditor_.advance();
    const bool held = !job_.commands.empty();
    while (!job_.commands.empty()) {
      for (const NodeCommand& command : std::exchange(job_.commands, {})) {
        Outcome outcome;
        if (command.node == 0 && command.request.audit().counts()) outcome.audit.set_sort_bytes(sent_bytes);
        command.settled(outcome);
      }
    }
    return held;
  }

  static pb::JobRecord record() {
    pb::JobRecord record;
    record.set_nodes(kNodes);
    record.mutable_spec()->set_patience_ms(600'000);
    return record;
  }

  World world_;
  JobFiles files_;
  JobSetting job_{.record = record(), .world = world_, .files = files_};
  JobBudget& budget_ = job_.budget;
  Auditor auditor_{job_, [](const OwnedAttempt&) {}};
};

TEST_F(Audits, OneForAShortageFreesBytesButTakesNone) {
  for (const uint64_t sent_bytes : {500'000, 50'000}) {
    EXPECT_FALSE(audit_if_due(sent_bytes));
    budget_.charge(100'000);
    job_.short_of_bytes = true;
    world_.now_ms += 60'000;
    ASSERT_TRUE(audit_if_due(sent_bytes));
    EXPECT_LT(budget_.spent_bytes(), 110'000U);
  }
  EXPECT_EQ(budget_.spent_bytes(), 50'000U);
}

TEST_F(Audits, WhatANodeSentUnseenIsChargedWhenItReturns) {
  world_.nodes[3].up = false;
  job_.short_of_bytes = true;
  ASSERT_TRUE(audit_if_due(0));
  world_.nodes[3].up = true;
  ASSERT_TRUE(audit_if_due(500'000));
  EXPECT_EQ(budget_.spent_bytes(), 500'000U);
}

TEST_F(Audits, RepliesThatWerePricedAtTheirWorstAreCountedAtOnce) {
  ASSERT_TRUE(budget_.reserve(1, 0));
  pb::Spending spending;
  spending.set_sort_bytes(20 << 20);
  budget_.settle(1, spending);
  ASSERT_TRUE(audit_if_due(10'000));
  EXPECT_FALSE(audit_if_due(10'000));
  EXPECT_TRUE(budget_.reserve(2, 0));
}

TEST_F(Audits, SomeAreLeftAfterConnectionsHaveBrokenForAllOfThePatience) {
  ASSERT_TRUE(budget_.reserve(1, 0));
  budget_.charge(budget_.surplus_bytes() + 1);
  job_.lost_track = true;
  for (; world_.now_ms < 600'000; world_.now_ms += 50) {
    world_.broken_ms = world_.now_ms;
    auditor_.advance();
    for (const NodeCommand& command : std::exchange(job_.commands, {}))
      command.settled({.error = Error(Fault::kUnreachable, "reset")});
  }
  world_.now_ms += 4000;
  EXPECT_TRUE(audit_if_due(0));
  EXPECT_TRUE(auditor_.current());
}

TEST_F(Audits, ADeficitThatMayBeBytesInFlightIsCountedAgainButOnlyOnce) {
  const uint64_t granted_bytes = budget_.surplus_bytes() - 30'000;
  ASSERT_TRUE(budget_.reserve_prepaid(1, 0, granted_bytes));
  job_.lost_track = true;
  ASSERT_TRUE(audit_if_due(granted_bytes / 2));
  ASSERT_LT(budget_.surplus_bytes(), 0);
  EXPECT_FALSE(audit_if_due(0)) << "the attempt still runs";

  pb::Spending spending;
  spending.set_sort_bytes(granted_bytes);
  budget_.settle(1, spending);
  EXPECT_FALSE(budget_.reserve(2, 0));
  const uint64_t true_bytes = granted_bytes + 100'000;
  ASSERT_TRUE(audit_if_due(true_bytes));
  ASSERT_LT(budget_.surplus_bytes(), 0);
  EXPECT_FALSE(audit_if_due(true_bytes));
  EXPECT_TRUE(budget_.reserve(3, 0)) << "the deficit is real, so the job goes on with what it has proven";
}

}  // namespace
}  // namespace prefixsort
