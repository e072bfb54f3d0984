#include "base/disk_call.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr int64_t kLimitMs = HangWatch::kFirstLimitMs;

void wait(HangWatch& watch, int64_t time_ms) {
  watch.age(0);
  watch.age(time_ms);
}

TEST(HangWatch, ACallThatStandsStillHangsUntilItReturns) {
  HangWatch watch;
  {
    const DiskCall call(Storage::kInput);
    wait(watch, kLimitMs - 1);
    EXPECT_FALSE(watch.hangs(Storage::kInput));
    watch.age(1);
    EXPECT_TRUE(watch.hangs(Storage::kInput));
    EXPECT_FALSE(watch.hangs(Storage::kOwn));
  }
  wait(watch, 10 * kLimitMs);
  EXPECT_FALSE(watch.hangs(Storage::kInput));
}

TEST(HangWatch, LongWorkOfShortCallsDoesNotHang) {
  HangWatch watch;
  const DiskCall listing(Storage::kInput);
  for (int file = 0; file < 10; ++file) {
    const DiskCall call("/mnt/in/file");
    wait(watch, kLimitMs - 1);
    EXPECT_FALSE(watch.hangs(Storage::kInput));
  }
}

TEST(HangWatch, TheOwnFolderIsToldByItsPath) {
  DiskCall::set_own_folder("/var/n1/");
  const DiskCall writing(Storage::kOutput);
  for (const auto& [path, is_own] : {std::pair("/var/n1/scratch/a", true), std::pair("/var/n10/a", false)}) {
    HangWatch watch;
    const DiskCall call(path);
    wait(watch, kLimitMs);
    EXPECT_EQ(watch.hangs(Storage::kOwn), is_own);
    EXPECT_EQ(watch.hangs(Storage::kOutput), !is_own);
  }
}

TEST(HangWatch, AFlushWhoseThreadRunsIsOnlySlow) {
  DiskCall::set_own_folder("/var/n1");
  HangWatch watch;
  const DiskCall call("/var/n1/data/run", true);
  wait(watch, kLimitMs);
  EXPECT_FALSE(watch.hangs(Storage::kOwn));
}

TEST(HangWatch, StorageThatWasOnlySlowGetsLongerForAnHour) {
  HangWatch watch;
  const auto hangs_in_a_call = [&] {
    const DiskCall call(Storage::kOwn);
    wait(watch, kLimitMs + 1);
    return watch.hangs(Storage::kOwn);
  };
  EXPECT_TRUE(hangs_in_a_call());
  EXPECT_FALSE(hangs_in_a_call());
  wait(watch, 3'600'000);
  EXPECT_TRUE(hangs_in_a_call());
}

}  // namespace
}  // namespace prefixsort
