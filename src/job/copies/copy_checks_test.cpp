#include "job/copies/copy_checks.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr FileKey kFile{1, pb::KIND_SEGMENT, 7, 0};

// One check is running.
class CopyChecksTest : public testing::Test {
 protected:
  CopyChecksTest() {
    checks_.require(0, kFile);
    checks_.start(commands_, Counter::kReplication);
  }

  World world_{.nodes = {{.up = true}}};
  CopyChecks checks_{world_};
  std::vector<NodeCommand> commands_;
};

TEST_F(CopyChecksTest, ACopyPassesOnlyOnceItsCheckHasEnded) {
  EXPECT_FALSE(checks_.require(0, kFile));
  EXPECT_FALSE(checks_.have_all_passed());
  commands_.at(0).settled({});
  EXPECT_TRUE(checks_.have_all_passed());
  EXPECT_TRUE(checks_.require(0, kFile));
}

TEST_F(CopyChecksTest, AFailedCheckIsNoPass) {
  commands_.at(0).settled({Error(Fault::kCorrupt, "it is damaged")});
  EXPECT_FALSE(checks_.have_all_passed());
  EXPECT_FALSE(checks_.require(0, kFile));
}

TEST_F(CopyChecksTest, ACheckFromBeforeItsNodeReturnedIsNoPass) {
  world_.nodes[0].admitted_version = ++world_.version;
  commands_.at(0).settled({});
  EXPECT_FALSE(checks_.have_all_passed());
  EXPECT_FALSE(checks_.require(0, kFile));
}

}  // namespace
}  // namespace prefixsort
