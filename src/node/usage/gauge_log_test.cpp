#include "node/usage/gauge_log.h"

#include <gtest/gtest.h>

#include <random>

namespace prefixsort {
namespace {

constexpr GaugeLog::Values kUnits = {1, 1, 1, 1, 1, 1, 1, 1, 1};

TEST(GaugeLog, IsLinearBetweenReadingsAndLevelOutside) {
  GaugeLog log(8, kUnits);
  EXPECT_EQ(log.at(5)[0], 0);
  log.add(100, {10, 1});
  log.add(200, {30, 1});
  EXPECT_EQ(log.at(0)[0], 10);
  EXPECT_EQ(log.at(150), GaugeLog::Values({20, 1}));
  EXPECT_EQ(log.at(900)[0], 30);
}

TEST(GaugeLog, AJobKeepsItsShapeThroughAnIdleDay) {
  constexpr int64_t kStepMs = 250;
  constexpr int64_t kTurnMs = 10'000;
  constexpr int64_t kJobMs = 18 * kTurnMs;
  GaugeLog log(256, kUnits);
  std::mt19937 random(1);
  GaugeLog::Values values{};
  log.add(0, values);
  for (int64_t ms = 0; ms < 86'400'000; ms += kStepMs) {
    // During the job, two gauges take turns.
    if (ms < kJobMs) values.at(ms / kTurnMs % 2) += kStepMs;
    values[0] += static_cast<double>(random() % 2);
    log.add(ms + kStepMs, values);
  }
  for (int64_t ms = 0; ms < kJobMs; ms += kTurnMs) {
    const size_t busy = ms / kTurnMs % 2;
    EXPECT_NEAR(log.at(ms + kTurnMs)[busy] - log.at(ms)[busy], kTurnMs, 100);
    EXPECT_NEAR(log.at(ms + kTurnMs)[1 - busy] - log.at(ms)[1 - busy], 0, 100);
  }
  EXPECT_EQ(log.at(INT64_MAX), values);
}

}  // namespace
}  // namespace prefixsort
