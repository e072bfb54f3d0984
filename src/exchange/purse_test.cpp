#include "exchange/purse.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "exchange/ledger.h"

namespace prefixsort {
namespace {

constexpr uint64_t kPacketBytes = 64 << 10;

// Fetches `bytes` with 32 calls open at once, and returns what the purse could not pay for.
uint64_t fetch(Purse& purse, const Purse::Need& need, uint64_t bytes) {
  std::mt19937_64 random(bytes);
  std::deque<std::pair<Purse::Ticket, uint64_t>> open;
  for (;;) {
    const auto ticket = bytes > 0 && open.size() < 32 ? purse.draw(need) : std::nullopt;
    if (ticket) {
      const uint64_t most_bytes = ticket->most_reply_bytes == 0 ? kPacketBytes : ticket->most_reply_bytes;
      open.emplace_back(*ticket, std::min({bytes, most_bytes, 1 + (random() % kPacketBytes)}));
      bytes -= open.back().second;
    } else if (open.empty()) {
      return bytes;
    } else {
      purse.settle(open.front().first, call_cost_bytes(open.front().second));
      open.pop_front();
    }
  }
}

TEST(Purse, ARaceIsAllSortingAndStopsAtItsAllowance) {
  for (const uint64_t allowance_bytes : {5'000, 50'000, 200'000, 5'000'000}) {
    pb::Funds funds;
    funds.set_race(true);
    funds.set_allowance_bytes(allowance_bytes);
    Purse purse(funds, 16);
    EXPECT_GT(fetch(purse, {.counter = Counter::kReplication}, 10'000'000), 0U);
    EXPECT_LE(purse.spending().sort_bytes(), allowance_bytes);
    EXPECT_GT(purse.spending().sort_bytes(), allowance_bytes - 2000);
    EXPECT_EQ(purse.spending().tail_bytes(), 0U);
    EXPECT_THROW(purse.pay_for_spare(2000), Error);
  }
}

TEST(Purse, TailsCountAsSortingAsFarAsEarlierAttemptsHadThem) {
  constexpr uint64_t kTailBytes = 3'000'000;
  for (const uint64_t owed_bytes : {0, 10'000, 1'000'000}) {
    pb::Funds funds;
    funds.set_owed_bytes(owed_bytes);
    Purse purse(funds, 16);
    EXPECT_EQ(fetch(purse, {.counter = Counter::kReplication}, kTailBytes), 0U);
    EXPECT_LE(purse.spending().sort_bytes(), owed_bytes);
    EXPECT_LT(owed_bytes + purse.spending().tail_bytes(), kTailBytes + (kTailBytes / 50));
  }
}

TEST(Purse, RepeatsAndRoundsShareWhatTheSlicesHaveSetAside) {
  Purse purse({}, 4);
  EXPECT_GT(fetch(purse, {.counter = Counter::kReplication, .repeat = true}, 100'000), 0U);
  EXPECT_LE(purse.spending().sort_bytes(), 4 * kRoundsCostBytes);
  EXPECT_EQ(purse.spending().tail_bytes(), 0U);
  unsigned round = 0;
  while (round < 30 && purse.draw({.fee_bytes = round_cost_bytes(round)})) ++round;
  EXPECT_LT(round, 30U);
}

TEST(Purse, AnAttemptWithoutRepeatsCanAlwaysPayItsRounds) {
  Purse purse({}, 1);
  for (unsigned round = 0; round < 1000; ++round)
    ASSERT_TRUE(purse.draw({.fee_bytes = round_cost_bytes(round)})) << round;
}

TEST(Purse, ASpareOfKeysThatAnEarlierOwnerHadIsSorting) {
  for (const uint64_t own_bytes : {0, 100'000}) {
    pb::Funds funds;
    funds.set_owed_bytes(200'000 + own_bytes);
    Purse purse(funds, 3);
    EXPECT_EQ(fetch(purse, {.counter = Counter::kReplication}, 200'000), 0U);
    EXPECT_EQ(purse.pay_for_spare(100'000), own_bytes > 0 ? Counter::kSort : Counter::kReplication);
    EXPECT_LE(purse.spending().sort_bytes(), funds.owed_bytes() + (3 * kRoundsCostBytes));
  }
}

TEST(Purse, OnlyTheFirstSpareIsReplication) {
  pb::Funds funds = unlimited_funds();
  EXPECT_EQ(Purse(funds, 1).pay_for_spare(1000), Counter::kReplication);
  funds.set_spare_repeats(true);
  EXPECT_EQ(Purse(funds, 1).pay_for_spare(1000), Counter::kSort);
}

}  // namespace
}  // namespace prefixsort
