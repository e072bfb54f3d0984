#include "cluster/etcd/standstill.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

TEST(Standstill, LooksThatShowNothingDoNotBeginTheCountAgain) {
  Standstill standstill;
  EXPECT_FALSE(standstill.goes_on(6000));
  EXPECT_FALSE(standstill.goes_on(24'000));
  EXPECT_TRUE(standstill.goes_on(42'000));
}

TEST(Standstill, NeitherALongCutNorAShortWaitIsEnough) {
  Standstill standstill;
  EXPECT_FALSE(standstill.goes_on(0));
  EXPECT_FALSE(standstill.goes_on(600'000));
  standstill.end();
  for (int64_t now_ms = 604'000; now_ms < 619'000; now_ms += 4000) EXPECT_FALSE(standstill.goes_on(now_ms));
  EXPECT_TRUE(standstill.goes_on(620'000));
}

TEST(Standstill, AMemberThatCatchesUpGetsLongButNotForever) {
  Standstill standstill;
  for (int64_t now_ms = 0; now_ms < 900'000; now_ms += 4000) EXPECT_FALSE(standstill.goes_on(now_ms, true));
  EXPECT_TRUE(standstill.goes_on(3'600'000, true));
}

}  // namespace
}  // namespace prefixsort
