#include "job/budget/job_budget.h"

#include <gtest/gtest.h>

#include <random>

#include "exchange/slice_budget.h"
#include "job/budget/tally.h"

namespace prefixsort {
namespace {

constexpr uint64_t kNodes = 4;
constexpr uint32_t kRanges = 12;
constexpr uint64_t kPrefixSum = 400'000;  // of each range
// The most that a self-funded attempt can cost.
constexpr uint64_t kWorstBytes = (kPrefixSum / 8 * 15) + (kNodes * kSliceCostBytes);

JobBudget budget_for(uint64_t prefix_credit, bool inherited = false) {
  JobBudget budget(kNodes, inherited);
  pb::Plan plan;
  plan.mutable_weights()->Resize(kRanges, 1);
  budget.set_plan(plan);
  budget.set_sources({.sources = {1, 2, 3, 4},
                      .front_coded_bytes = 10 * kRanges * kPrefixSum,
                      .prefix_credit = prefix_credit},
                     {kNodes, 3}, std::vector<uint32_t>(kRanges, kNodes));
  return budget;
}

pb::Spending spent(uint64_t bytes) {
  pb::Spending spending;
  spending.set_sort_bytes(bytes);
  spending.set_certain_bytes(bytes);
  return spending;
}

pb::SegmentMetadata segment(uint32_t range, uint64_t sort_bytes) {
  pb::SegmentMetadata metadata;
  metadata.set_range(range);
  metadata.set_prefix_sum(kPrefixSum);
  metadata.set_sort_bytes(sort_bytes);
  return metadata;
}

bool self_funded(const std::optional<pb::Funds>& funds) { return funds && !funds->prepaid(); }

TEST(JobBudget, EachRangesFirstAttemptNeedsNothing) {
  JobBudget budget = budget_for(0);
  const int64_t before = budget.surplus_bytes();
  for (uint32_t range = 0; range < kRanges; ++range) EXPECT_TRUE(self_funded(budget.reserve(range, range)));
  EXPECT_EQ(budget.surplus_bytes(), before);
}

TEST(JobBudget, WithShortPrefixesNoMoreIsUnderWayThanALossCouldWaste) {
  JobBudget budget(kNodes, false);
  budget.plan_for_a_loss();
  pb::Plan plan;
  plan.mutable_weights()->Resize(kRanges, 1);
  budget.set_plan(plan);
  SourceSet source_set{.sources = {1, 2, 3, 4}, .front_coded_bytes = 10 * kRanges * kPrefixSum};
  source_set.input.mutable_totals()->set_keys(kRanges * kPrefixSum / 3);
  budget.set_sources(source_set, {kNodes, 3}, std::vector<uint32_t>(kRanges, kNodes));
  for (uint32_t range = 0; range < kNodes; ++range) EXPECT_TRUE(self_funded(budget.reserve(range, range)));
  EXPECT_FALSE(budget.reserve(kNodes, kNodes));

  // The range has cost so little that all others could be done twice.
  budget.prove(segment(0, kPrefixSum / 50));
  budget.settle(0, spent(kPrefixSum / 50));
  for (uint32_t range = kNodes; range < kRanges; ++range)
    EXPECT_TRUE(self_funded(budget.reserve(range, range)));
  EXPECT_TRUE(budget.can_restart({}, kNodes - 1, true));
}

TEST(JobBudget, TheBasesPrefixesAreFreeOnlyWhileItsKeysStayWithTheirHolder) {
  JobBudget budget(kNodes, false);
  pb::Plan plan;
  plan.mutable_weights()->Resize(2, 1);
  plan.mutable_base_credits()->Resize(2, kPrefixSum);
  *plan.mutable_updates() = to_id_set({0, 1});
  budget.set_plan(plan);
  budget.set_sources({}, {kNodes, 3}, {1, 1});
  const int64_t before = budget.surplus_bytes();
  EXPECT_GT(before, 3 * kPrefixSum);
  EXPECT_TRUE(self_funded(budget.reserve(1, 0)));
  EXPECT_EQ(budget.surplus_bytes(), before);
  EXPECT_TRUE(self_funded(budget.reserve(2, 1, true)));
  EXPECT_EQ(budget.surplus_bytes(), before - unmoved_base_bytes(kPrefixSum));
}

TEST(JobBudget, AFailedAttemptWaitsUntilOthersHaveEarnedWhatItSpent) {
  JobBudget budget = budget_for(0);
  for (uint32_t range = 0; range < 3; ++range) ASSERT_TRUE(budget.reserve(range, range));
  ASSERT_TRUE(budget.pay(budget.surplus_bytes() - 10'000));
  budget.settle(0, spent(kPrefixSum));
  EXPECT_FALSE(budget.reserve(10, 0));
  EXPECT_TRUE(self_funded(budget.reserve(3, 3)));
  budget.prove(segment(1, kPrefixSum / 2));
  EXPECT_FALSE(budget.reserve(11, 0)) << "that range has yet to be settled";
  budget.settle(1, spent(kPrefixSum / 2));
  EXPECT_TRUE(self_funded(budget.reserve(12, 0)));
}

TEST(JobBudget, RangesCanFundThemselvesAfterUpdatesHaveTakenAllTheyMayAndFailed) {
  constexpr uint64_t kRefusalsBytes = 2000;
  JobBudget budget = budget_for(0);
  std::vector<uint64_t> granted(kRanges, 10'000);
  for (uint32_t range = 0; range < kRanges; ++range) {
    ASSERT_TRUE(budget.can_stake(granted[range]));
    ASSERT_TRUE(budget.reserve_prepaid(range, range, granted[range]));
  }
  for (; budget.can_stake(100); granted[0] += 100) ASSERT_TRUE(budget.extend(0, 100));
  ASSERT_TRUE(budget.pay(kNodes * kRefusalsBytes));
  for (uint32_t range = 0; range < kRanges; ++range)
    budget.settle(range, spent(granted[range] + kRefusalsBytes));
  for (uint32_t range = 0; range < kRanges; ++range)
    EXPECT_TRUE(self_funded(budget.reserve(kRanges + range, range)));
}

// An update has all that it may, and the audit counts half of that both as sent and as still to be sent.
class AuditOfARunningUpdate : public testing::Test {
 protected:
  void audit(bool stale) {
    ASSERT_TRUE(budget_.reserve_prepaid(1, 0, granted_bytes_));
    budget_.begin_audit();
    pb::RunningAttempt running;
    running.set_attempt(1);
    budget_.end_audit(granted_bytes_ / 2, {running}, stale);
  }

  JobBudget budget_ = budget_for(kRanges * kPrefixSum);
  const uint64_t granted_bytes_ = budget_.surplus_bytes() - 30'000;
};

TEST_F(AuditOfARunningUpdate, TakesNothingFromPricesThatStillHold) {
  audit(false);
  budget_.settle(1, spent(granted_bytes_));
  EXPECT_FALSE(budget_.needs_recount());
  EXPECT_TRUE(self_funded(budget_.reserve(2, 0)));
}

TEST_F(AuditOfARunningUpdate, IsRepeatedInPeaceBeforeTheJobSpendsBeyondItsSurplus) {
  audit(true);
  EXPECT_FALSE(budget_.needs_recount());
  budget_.settle(1, spent(granted_bytes_));
  EXPECT_FALSE(budget_.reserve(2, 0));
  ASSERT_TRUE(budget_.needs_recount());
  budget_.begin_audit();
  budget_.end_audit(granted_bytes_, {}, true);
  EXPECT_TRUE(self_funded(budget_.reserve(3, 0)));
}

// No price covers what such attempts have sent, so only the counts can.
TEST(JobBudget, CountsStandAbovePricesIfAnAttemptWentUnheard) {
  JobBudget budget = budget_for(0);
  ASSERT_TRUE(self_funded(budget.reserve(1, 0)));
  budget.settle(1, std::nullopt);
  budget.begin_audit();
  budget.end_audit(kPrefixSum, {}, false);
  EXPECT_EQ(budget.spent_bytes(), kPrefixSum);
}

TEST(JobBudget, CountsStandAbovePricesIfAnUnknownAttemptRuns) {
  JobBudget budget = budget_for(0);
  pb::RunningAttempt running;
  running.set_attempt(1);
  budget.begin_audit();
  budget.end_audit(kPrefixSum, {running}, false);
  EXPECT_EQ(budget.spent_bytes(), kPrefixSum);
}

TEST(JobBudget, APrepaidAttemptLeavesTheRangesOwnCreditAloneOrEarnsIt) {
  JobBudget budget = budget_for(0);
  ASSERT_TRUE(budget.reserve_prepaid(1, 0, 50'000));
  ASSERT_TRUE(budget.extend(1, 50'000));
  EXPECT_FALSE(budget.extend(1, 10'000'000));
  budget.settle(1, spent(100'000));
  ASSERT_TRUE(budget.reserve_prepaid(2, 1, 50'000));
  ASSERT_TRUE(budget.pay(budget.surplus_bytes()));
  EXPECT_TRUE(self_funded(budget.reserve(3, 0)));
  budget.settle(2, spent(50'000));
  budget.prove(segment(1, 50'000));
  EXPECT_GE(budget.surplus_bytes(), kPrefixSum / 8 * 15);
}

TEST(JobBudget, ThePrefixCreditCanBeSpentOnlyWhileNoAttemptIsSelfFunded) {
  JobBudget budget = budget_for(kRanges * kPrefixSum);
  ASSERT_TRUE(budget.reserve(1, 0));
  EXPECT_FALSE(budget.pay(kRanges * kPrefixSum));
  budget.settle(1, std::nullopt);
  EXPECT_FALSE(budget.pay(kRanges * kPrefixSum)) << "its owner may still be at work";
  budget.begin_audit();
  budget.end_audit(1000, {}, true);
  EXPECT_TRUE(budget.pay(kRanges * kPrefixSum));
  EXPECT_FALSE(self_funded(budget.reserve(2, 1)));
}

TEST(JobBudget, ANewLeaderEndsUpWithWhatTheOldOneHad) {
  JobBudget old = budget_for(0);
  ASSERT_TRUE(old.reserve(1, 0));
  JobBudget next = budget_for(0, true);
  EXPECT_FALSE(next.pay(1));
  pb::RunningAttempt running;
  running.set_attempt(1);
  running.set_certain_bytes(300'000);
  next.begin_audit();
  EXPECT_EQ(next.end_audit(300'000, {running}, true), std::set<uint64_t>{1});
  for (JobBudget* budget : {&old, &next}) {
    budget->settle(1, spent(500'000));
    budget->prove(segment(0, 500'000));
  }
  EXPECT_EQ(next.surplus_bytes(), old.surplus_bytes());
}

TEST(JobBudget, AnAttemptThatWasGivenUpResumesIfItsBytesAreStillThere) {
  for (const uint64_t paid_bytes : {uint64_t{10'000}, kRanges * kPrefixSum}) {
    JobBudget budget = budget_for(kRanges * kPrefixSum);
    std::vector<pb::RunningAttempt> running(4);
    for (uint32_t range = 0; range < running.size(); ++range) {
      ASSERT_TRUE(self_funded(budget.reserve(range, range)));
      budget.settle(range, std::nullopt);
      running[range].set_attempt(range);
      running[range].set_range(range);
      running[range].set_certain_bytes(kPrefixSum);
    }
    budget.begin_audit();
    budget.end_audit(running.size() * kPrefixSum, {}, true);
    ASSERT_LT(budget.surplus_bytes(), 0);
    ASSERT_TRUE(budget.pay(paid_bytes));
    budget.begin_audit();
    const auto resumed = budget.end_audit((running.size() * kPrefixSum) + paid_bytes, running, true);
    EXPECT_EQ(resumed.size(), paid_bytes == 10'000 ? running.size() : 0);
  }
}

// An adversary takes all that it is allowed, in any order, and fails attempts at their worst.
TEST(JobBudget, NoOrderOfEventsPassesTheBound) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    JobBudget budget = budget_for(random() % (kRanges * kPrefixSum));
    std::map<uint64_t, std::pair<uint32_t, uint64_t>> open;  // each attempt's range and cost
    uint64_t sent_bytes = 0;
    for (uint64_t step = 0; step < 300; ++step) {
      const auto range = static_cast<uint32_t>(random() % kRanges);
      if (const uint64_t bytes = random() % 50'000; step % 5 == 0 && budget.pay(bytes)) sent_bytes += bytes;
      if (const std::optional<pb::Funds> funds = budget.reserve(step, range)) {
        open[step] = {range,
                      funds->prepaid() ? funds->allowance_bytes() : kWorstBytes / (1 + (random() % 3))};
        sent_bytes += open[step].second;
      }
      while (!open.empty() && random() % 2 == 0) {
        const auto ended =
            open.extract(std::next(open.begin(), static_cast<ptrdiff_t>(random() % open.size())));
        const auto [its_range, bytes] = ended.mapped();
        if (random() % 2 == 0) budget.prove(segment(its_range, bytes));
        budget.settle(ended.key(), spent(bytes));
      }
      ASSERT_LE(sent_bytes, sort_bound(kRanges * kPrefixSum, kNodes)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace prefixsort
