#include "job/holdups.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// Four nodes send at full speed for 6 s. Then all wait on the first for 4 s, while it sends this much a tick.
bool is_slow_at(uint64_t bytes) {
  World world{std::vector<NodeView>(4, {.up = true})};
  Holdups holdups(world);
  for (int64_t now_ms = 0; now_ms <= 10'000; now_ms += 200) {
    const bool held_up = now_ms >= 6000;
    for (NodeView& node : world.nodes) {
      node.sent_bytes += !held_up ? 1000 : &node == world.nodes.data() ? bytes : 0;
      node.waiting_on = held_up ? 0 : kNoNode;
    }
    holdups.update({0, 1, 2, 3}, now_ms);
  }
  EXPECT_EQ(holdups.suspect(), 0U);
  return holdups.suspect_is_slow(3000);
}

TEST(Holdups, AnOriginThatIsBehindIsSlowOnlyIfItSendsSlowly) {
  EXPECT_FALSE(is_slow_at(900));
  EXPECT_TRUE(is_slow_at(100));
}

}  // namespace
}  // namespace prefixsort
