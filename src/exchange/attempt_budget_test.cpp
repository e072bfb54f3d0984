#include "exchange/attempt_budget.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

constexpr uint64_t kPacketBytes = 64 << 10;

// Fetches `bytes` with 32 calls open at once, and returns what the budget could not pay for.
uint64_t fetch(AttemptBudget& budget, const AttemptBudget::Need& need, uint64_t bytes) {
  std::mt19937_64 random(bytes);
  std::deque<std::pair<AttemptBudget::Ticket, uint64_t>> open;
  for (;;) {
    const auto ticket = bytes > 0 && open.size() < 32 ? budget.draw(need) : std::nullopt;
    if (ticket) {
      const uint64_t most_bytes = ticket->most_reply_bytes == 0 ? kPacketBytes : ticket->most_reply_bytes;
      open.emplace_back(*ticket, std::min({bytes, most_bytes, 1 + (random() % kPacketBytes)}));
      bytes -= open.back().second;
    } else if (open.empty()) {
      return bytes;
    } else {
      budget.settle(open.front().first, call_cost_bytes(open.front().second));
      open.pop_front();
    }
  }
}

TEST(AttemptBudget, ARaceIsAllSortingAndStopsAtItsAllowance) {
  for (const uint64_t allowance_bytes : {5'000, 50'000, 200'000, 5'000'000}) {
    pb::Funds funds;
    funds.set_race(true);
    funds.set_allowance_bytes(allowance_bytes);
    AttemptBudget budget(funds, 16);
    EXPECT_GT(fetch(budget, {.counter = Counter::kReplication}, 10'000'000), 0U);
    EXPECT_LE(budget.spending().sort_bytes(), allowance_bytes);
    EXPECT_GT(budget.spending().sort_bytes(), allowance_bytes - 2000);
    EXPECT_EQ(budget.spending().tail_bytes(), 0U);
    EXPECT_THROW(budget.pay_for_recovery(2000), Error);
  }
}

TEST(AttemptBudget, TailsCountAsSortingAsFarAsEarlierAttemptsHadThem) {
  constexpr uint64_t kTailBytes = 3'000'000;
  for (const uint64_t owed_bytes : {0, 10'000, 1'000'000}) {
    pb::Funds funds;
    funds.set_owed_bytes(owed_bytes);
    AttemptBudget budget(funds, 16);
    EXPECT_EQ(fetch(budget, {.counter = Counter::kReplication}, kTailBytes), 0U);
    EXPECT_LE(budget.spending().sort_bytes(), owed_bytes);
    EXPECT_LT(owed_bytes + budget.spending().tail_bytes(), kTailBytes + (kTailBytes / 50));
  }
}

TEST(AttemptBudget, RepeatsAndRoundsShareWhatTheSlicesHaveSetAside) {
  AttemptBudget budget({}, 4);
  EXPECT_GT(fetch(budget, {.counter = Counter::kReplication, .repeat = true}, 100'000), 0U);
  EXPECT_LE(budget.spending().sort_bytes(), 4 * kRoundsCostBytes);
  EXPECT_EQ(budget.spending().tail_bytes(), 0U);
  unsigned round = 0;
  while (round < 30 && budget.draw({.fee_bytes = round_cost_bytes(round)})) ++round;
  EXPECT_LT(round, 30U);
}

TEST(AttemptBudget, AnAttemptWithoutRepeatsCanAlwaysPayItsRounds) {
  AttemptBudget budget({}, 1);
  for (unsigned round = 0; round < 1000; ++round)
    ASSERT_TRUE(budget.draw({.fee_bytes = round_cost_bytes(round)})) << round;
}

TEST(AttemptBudget, ARecoveryFileOfKeysThatAnEarlierOwnerHadIsSorting) {
  for (const uint64_t own_bytes : {0, 100'000}) {
    pb::Funds funds;
    funds.set_owed_bytes(200'000 + own_bytes);
    AttemptBudget budget(funds, 3);
    EXPECT_EQ(fetch(budget, {.counter = Counter::kReplication}, 200'000), 0U);
    EXPECT_EQ(budget.pay_for_recovery(100'000), own_bytes > 0 ? Counter::kSort : Counter::kReplication);
    EXPECT_LE(budget.spending().sort_bytes(), funds.owed_bytes() + (3 * kRoundsCostBytes));
  }
}

TEST(AttemptBudget, OnlyTheFirstRecoveryFileIsReplication) {
  pb::Funds funds = unlimited_funds();
  EXPECT_EQ(AttemptBudget(funds, 1).pay_for_recovery(1000), Counter::kReplication);
  funds.set_recovery_repeats(true);
  EXPECT_EQ(AttemptBudget(funds, 1).pay_for_recovery(1000), Counter::kSort);
}

}  // namespace
}  // namespace prefixsort
