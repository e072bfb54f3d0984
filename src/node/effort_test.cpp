#include "node/effort.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

TEST(Effort, ALongQueueGetsNoTextModelUntilItIsGone) {
  Effort effort(1000);
  EXPECT_TRUE(effort.take_turn(1));
  effort.note_wait(3000);
  for (int reply = 0; reply < 20; ++reply) EXPECT_FALSE(effort.take_turn(2));
  effort.note_wait(10);
  EXPECT_TRUE(effort.take_turn(3));
}

}  // namespace
}  // namespace prefixsort
