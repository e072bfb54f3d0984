#include "leader/tables/pins.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// Returns how long the leader serves, from `start_ms`, until job 1 is no longer pinned.
int64_t time_to_lapse_ms(Pins& pins, int64_t start_ms) {
  int64_t now_ms = start_ms;
  while (!pins.age(now_ms)) now_ms += 50;
  EXPECT_FALSE(pins.holds(1));
  return now_ms - start_ms;
}

TEST(PinsTest, AnInheritedPinHasItsWholeTimeHoweverLateTheLeaderBeginsToServe) {
  Pins pins;
  pins.renew(1);
  EXPECT_EQ(time_to_lapse_ms(pins, 100 * kPinMs), kPinMs);
}

TEST(PinsTest, AStallOfTheLeaderIsNotHeldAgainstTheClient) {
  Pins pins;
  pins.age(0);
  pins.renew(1);
  EXPECT_EQ(time_to_lapse_ms(pins, 10 * kPinMs), kPinMs - kLeaderStallMs);
}

TEST(PinsTest, AReaderEndsOnlyItsOwnPins) {
  Pins pins;
  for (const uint64_t job : {1, 2, 3}) pins.renew(job, 7);
  pins.renew(2, 8);
  pins.renew(3);
  EXPECT_TRUE(pins.close(7));
  EXPECT_FALSE(pins.close(0));
  for (const uint64_t job : {1, 2, 3}) EXPECT_EQ(pins.holds(job), job != 1);
}

TEST(PinsTest, ARenewedPinOutlivesTheOthers) {
  Pins pins;
  pins.renew(2);
  for (int64_t now_ms = 0; now_ms < 3 * kPinMs; now_ms += 100) {
    if (now_ms % kPinRenewalMs == 0) pins.renew(1);
    pins.age(now_ms);
    ASSERT_TRUE(pins.holds(1));
  }
  EXPECT_FALSE(pins.holds(2));
}

TEST(Pins, IgnoreAnOpeningThatComesAfterItsReaderHasEnded) {
  Pins pins;
  pins.renew_as_of(7, 100, 1);
  EXPECT_TRUE(pins.close(1));
  pins.renew_as_of(7, 100, 1);
  pins.renew(7, 1);
  EXPECT_FALSE(pins.holds(7));
  pins.renew_as_of(7, 100, 2);
  EXPECT_TRUE(pins.holds(7));
}

}  // namespace
}  // namespace prefixsort
