#include "http/lookup_share.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// The share of one core that a client gets which asks without a pause.
double share_of_flood(bool has_job, double idle_share) {
  constexpr int64_t kCostUs = 100;
  constexpr int64_t kAllUs = 10'000'000;
  LookupShare share(1, {[=] { return has_job; }, [=] { return idle_share; }});
  int64_t used_us = 0;
  for (int64_t now_us = 0; now_us < kAllUs; now_us += kCostUs, used_us += kCostUs)
    if (share.is_limited(now_us)) now_us += share.admit(kCostUs, now_us).value_or(kAllUs);
  return static_cast<double>(used_us) / kAllUs;
}

TEST(LookupShare, SlowsAFloodOnlyWhileAJobLacksCores) {
  EXPECT_NEAR(share_of_flood(true, 0), 0.22, 0.03);
  EXPECT_EQ(share_of_flood(false, 0), 1);
  EXPECT_EQ(share_of_flood(true, 0.5), 1);
}

TEST(LookupShare, RefusesRatherThanQueue) {
  LookupShare share(1, {});
  int admitted = 0;
  while (share.admit(1000, 1'000'000)) ++admitted;
  EXPECT_NEAR(admitted, 750, 2);
}

}  // namespace
}  // namespace prefixsort
