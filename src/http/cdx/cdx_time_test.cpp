#include "http/cdx/cdx_time.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace prefixsort {
namespace {

// Its numbers are often at the ends of their ranges, or past them.
std::string odd_timestamp(std::mt19937_64& dice) {
  constexpr std::array kNumbers = {"00", "01", "02", "12", "13", "23", "24",
                                   "28", "31", "32", "59", "60", "99"};
  std::string text = std::to_string(1999 + (dice() % 3));
  while (text.size() < 18) text += kNumbers.at(dice() % kNumbers.size());
  text.resize(dice() % 2 == 0 ? kSecondsDigits : dice() % text.size());
  return text + std::array{"", "", "-", "Z"}.at(dice() % 4);
}

TEST(BoundsOfRing, HoldEveryTimestampOfTheRing) {
  std::mt19937_64 dice(1);  // NOLINT(*-random-generator-seed,cert-msc*)
  std::vector<std::string> timestamps(2000);
  for (std::string& one : timestamps) one = odd_timestamp(dice);
  for (int round = 0; round < 300; ++round) {
    const int64_t centre_ms = unix_ms_of(odd_timestamp(dice));
    const auto distance_ms = [&](const std::string& one) { return std::abs(unix_ms_of(one) - centre_ms); };
    const auto any_ms = [&] { return distance_ms(timestamps[dice() % timestamps.size()]); };
    const auto [least_ms, most_ms] = std::minmax({round % 3 == 0 ? 0 : any_ms(), any_ms()});
    const std::vector<KeyBounds> all = bounds_of_ring("u ", {centre_ms, least_ms, most_ms});
    ASSERT_LT(all.size(), 40U);
    for (size_t at = 1; at < all.size(); ++at) ASSERT_LE(all[at - 1].to, all[at].from);
    for (const std::string& one : timestamps) {
      if (distance_ms(one) < least_ms || distance_ms(one) > most_ms) continue;
      const auto holds = [line = "u " + one + " x"](const KeyBounds& some) {
        return some.from <= line && line < some.to;
      };
      ASSERT_TRUE(std::ranges::any_of(all, holds)) << one;
    }
  }
}

TEST(BoundsOfRing, AreTightAroundRealTimes) {
  const auto all = bounds_of_ring("u ", {unix_ms_of("20140615123030"), 0, 5'000});
  ASSERT_EQ(all.size(), 2U);
  EXPECT_EQ(all[0].from, "u 2014061512302");  // which stands for its last second
  EXPECT_EQ(all[0].to, "u 20140615123020");
  EXPECT_EQ(all[1].from, "u 20140615123025");
  EXPECT_EQ(all[1].to, "u 20140615123036");
}

}  // namespace
}  // namespace prefixsort
