#include "node/origin/bottleneck.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// One second of a node with one thread.
pb::Bottleneck limit_with(uint64_t cpu_ms, CoreTicks ticks, uint64_t moved_bytes = 1 << 20) {
  return find_bottleneck({}, {1000, cpu_ms, ticks, moved_bytes}, 1);
}

TEST(Bottleneck, CoresAreTheLimitIfTheNodesOrTheMachinesAreFull) {
  EXPECT_EQ(limit_with(950, {.idle = 700, .all = 800, .cores = 8}), pb::BOTTLENECK_CORES);
  EXPECT_EQ(limit_with(500, {.idle = 5, .all = 100, .cores = 1}), pb::BOTTLENECK_CORES);
  EXPECT_EQ(limit_with(50, {.idle = 0, .all = 100, .cores = 1}), pb::BOTTLENECK_LINKS);
}

TEST(Bottleneck, SoTheyAreForANodeThatIsSeldomRun) {
  EXPECT_EQ(find_bottleneck({}, {1000, 20, {.idle = 98, .all = 100, .cores = 1}, 1 << 20, 900}, 1),
            pb::BOTTLENECK_CORES);
}

TEST(Bottleneck, DisksAreIfTheRestOfItsTimeGoesToThem) {
  EXPECT_EQ(limit_with(300, {.idle = 770, .all = 800, .on_disk = 60, .cores = 8}), pb::BOTTLENECK_DISKS);
  EXPECT_EQ(limit_with(300, {.idle = 70, .all = 100, .on_disk = 10, .cores = 1}), pb::BOTTLENECK_LINKS);
}

TEST(Bottleneck, NothingLimitsAnIdleNode) {
  EXPECT_EQ(limit_with(5, {.idle = 99, .all = 100, .cores = 1}, 2000), pb::BOTTLENECK_NONE);
}

}  // namespace
}  // namespace prefixsort
