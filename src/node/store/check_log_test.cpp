#include "node/store/check_log.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

constexpr FileKey kFile(1, pb::KIND_SEGMENT, 2, 0);
constexpr InodeStatus kStatus{77};

class CheckLogTest : public testing::Test {
 protected:
  CheckLogTest() {
    restart();
    log_->note_check(kFile, kStatus);
    wait(1000);
    log_->save(folder_.path() / "draft");
  }
  void restart() {
    steady_ms_ = 0;
    log_ = std::make_unique<CheckLog>(
        path_, CheckLog::Clocks{[this] { return steady_ms_; }, [this] { return wall_ms_; }});
  }
  void wait(int64_t ms) {
    steady_ms_ += ms;
    wall_ms_ += ms;
  }
  bool vouches() { return log_->vouches_for(kFile, kStatus); }

  TestFolder folder_;
  Path path_ = folder_.path() / "checks";
  int64_t steady_ms_ = 0;
  int64_t wall_ms_ = unix_ms();
  std::unique_ptr<CheckLog> log_;
};

TEST_F(CheckLogTest, APassOutlastsARestartUntilItIsOverdue) {
  wait(500);
  restart();
  EXPECT_EQ(log_->age_ms(kFile, {}), 1500);
  EXPECT_TRUE(vouches());
  EXPECT_FALSE(log_->vouches_for(kFile, {78}));
  wait(kLongestCheckPeriodMs - 1500);
  EXPECT_FALSE(vouches());
}

TEST_F(CheckLogTest, AFailureEndsAPass) {
  log_->note_check(kFile, {});
  EXPECT_FALSE(vouches());
  EXPECT_FALSE(log_->vouches_for(kFile, {}));
}

TEST_F(CheckLogTest, ARenameCarriesOnlyAPassThatStillHeld) {
  log_->note_rename(kFile, {78}, {79});
  EXPECT_FALSE(log_->vouches_for(kFile, {79}));
  log_->note_rename(kFile, kStatus, {79});
  EXPECT_TRUE(log_->vouches_for(kFile, {79}));
}

TEST_F(CheckLogTest, AClockThatGoesBackMakesNothingYounger) {
  wall_ms_ -= 2 * kLongestCheckPeriodMs;
  wait(kLongestCheckPeriodMs);
  EXPECT_FALSE(vouches());
  restart();
  EXPECT_FALSE(vouches());
}

TEST_F(CheckLogTest, KnownIssueTheTimeDownCountsAlthoughTheClockIsSetBack) {
  wait(kLongestCheckPeriodMs);
  wall_ms_ -= kCheckPeriodMs;
  restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(vouches()), "vouches");
}

TEST_F(CheckLogTest, ASuspendCounts) {
  wall_ms_ += kLongestCheckPeriodMs;
  EXPECT_FALSE(vouches());
}

TEST_F(CheckLogTest, ADamagedLogVouchesForNothing) {
  const std::string sound = read_file(path_);
  for (size_t at = 0; at < sound.size(); ++at) {
    std::string flipped = sound;
    flipped[at] ^= 1;
    for (const std::string& bytes : {flipped, sound.substr(0, at)}) {
      File::create(path_).write_at(0, bytes);
      restart();
      EXPECT_FALSE(vouches()) << at;
    }
  }
}

TEST_F(CheckLogTest, ACopyWithTheSameTimeHasAnotherStatus) {
  namespace fs = std::filesystem;
  const Path copy = folder_.path() / "copy";
  fs::copy_file(path_, copy);
  const auto written = fs::last_write_time(path_) - std::chrono::hours(1);
  for (const Path& path : {path_, copy}) fs::last_write_time(path, written);
  const auto hash_of = [](const Path& path) { return InodeStatus::of(std::array{path}).hash; };
  EXPECT_NE(hash_of(path_), 0);
  EXPECT_NE(hash_of(path_), hash_of(copy));
  EXPECT_EQ(hash_of(folder_.path() / "absent"), 0);
}

}  // namespace
}  // namespace prefixsort
