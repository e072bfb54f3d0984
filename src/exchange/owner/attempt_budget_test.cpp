#include "exchange/owner/attempt_budget.h"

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

pb::Funds prepaid(uint64_t allowance_bytes) {
  pb::Funds funds;
  funds.set_prepaid(true);
  funds.set_allowance_bytes(allowance_bytes);
  return funds;
}

TEST(AttemptBudget, APrepaidAttemptStopsAtItsAllowance) {
  for (const uint64_t allowance_bytes : {5'000, 50'000, 200'000, 5'000'000}) {
    AttemptBudget budget(prepaid(allowance_bytes), 16);
    EXPECT_GT(fetch(budget, {}, 10'000'000), 0U);
    EXPECT_LE(budget.spending().sort_bytes(), allowance_bytes);
    EXPECT_GT(budget.spending().sort_bytes(), allowance_bytes - 2000);
    budget.add(20'000'000);
    EXPECT_EQ(fetch(budget, {}, 10'000'000), 0U);
  }
}

TEST(AttemptBudget, TailsAreNeverSortingHoweverOftenTheyAreSent) {
  AttemptBudget budget(prepaid(0), 16);
  EXPECT_EQ(fetch(budget, {.counter = Counter::kReplication, .repeat = true}, 3'000'000), 0U);
  EXPECT_EQ(budget.spending().sort_bytes(), 0U);
  EXPECT_GT(budget.spending().copy_bytes(), 3'000'000U);
}

TEST(AttemptBudget, BytesAreRepeatedAsFarAsEarlierAttemptsGot) {
  pb::Funds funds;
  funds.mutable_earlier()->set_copy_bytes(1'000'000);
  AttemptBudget budget(funds, 16);
  EXPECT_FALSE(budget.repeats(Counter::kSort));
  fetch(budget, {.counter = Counter::kReplication}, 900'000);
  EXPECT_TRUE(budget.repeats(Counter::kReplication));
  fetch(budget, {.counter = Counter::kReplication}, 100'000);
  EXPECT_FALSE(budget.repeats(Counter::kReplication));
}

TEST(AttemptBudget, TailsThatWereLostOnTheWayAreRepeatedByTheNextAttempt) {
  AttemptBudget first({}, 16);
  fetch(first, {.counter = Counter::kReplication}, 100'000);
  first.settle({.counter = Counter::kReplication}, 0, kPacketBytes);
  pb::Funds funds;
  *funds.mutable_earlier() = first.spending();
  AttemptBudget next(funds, 16);
  next.settle({.counter = Counter::kReplication}, 0, kPacketBytes);
  fetch(next, {.counter = Counter::kReplication}, 150'000);
  EXPECT_TRUE(next.repeats(Counter::kReplication));
  fetch(next, {.counter = Counter::kReplication}, 20'000);
  EXPECT_FALSE(next.repeats(Counter::kReplication));
}

TEST(AttemptBudget, RepeatsAndRoundsShareWhatTheSlicesHaveSetAside) {
  AttemptBudget budget({}, 4);
  EXPECT_GT(fetch(budget, {.repeat = true}, 100'000), 0U);
  EXPECT_LE(budget.spending().sort_bytes(), 4 * kRoundsCostBytes);
  unsigned round = 0;
  while (round < 30 && budget.draw({.fee_bytes = round_cost_bytes(round)})) ++round;
  EXPECT_LT(round, 30U);
}

TEST(AttemptBudget, AnAttemptWithoutRepeatsCanAlwaysPayItsRounds) {
  AttemptBudget budget({}, 1);
  for (unsigned round = 0; round < 1000; ++round)
    ASSERT_TRUE(budget.draw({.fee_bytes = round_cost_bytes(round)})) << round;
}

}  // namespace
}  // namespace prefixsort
