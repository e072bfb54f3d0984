#include "node/uploads/backlog.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

struct Call : Incoming {
  void answer(std::string /*body*/) override {}
  void refuse(const Error& /*error*/) override { ++refusals; }
  int refusals = 0;
};

TEST(BacklogTest, OverdueWorkIsRefusedOnceAndTurnsTheImpatientAwayUntilItEnds) {
  Backlog backlog("n0");
  auto hasty = std::make_shared<Call>();
  const auto patient = std::make_shared<Call>();
  backlog.add(hasty, 1000);
  backlog.add(patient, 9000);
  backlog.age(1000);
  EXPECT_EQ(hasty->refusals, 0);
  EXPECT_NO_THROW(backlog.check(500));
  for (int turn = 0; turn < 2; ++turn) backlog.age(500);
  EXPECT_EQ(hasty->refusals, 1);
  EXPECT_THROW(backlog.check(1000), Error);
  EXPECT_NO_THROW(backlog.check(2000));
  hasty.reset();
  backlog.age(500);
  EXPECT_NO_THROW(backlog.check(1000));
  EXPECT_EQ(patient->refusals, 0);
}

}  // namespace
}  // namespace prefixsort
