#include "mirror/pace.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace prefixsort {
namespace {

// One sender, whose pages take as long as the slower of its link and its core.
class PaceTest : public testing::Test {
 protected:
  enum class Busy : uint8_t { kNo, kWithOthers, kWithAJob };

  // Returns the share of pages that were repacked.
  double send_for(double seconds, double link_mb_per_s, Busy busy = Busy::kNo) {
    double pages = 0;
    double repacked = 0;
    for (const double end_us = static_cast<double>(now_us_) + (seconds * 1e6);
         static_cast<double>(now_us_) < end_us; ++pages) {
      const bool repacks = pace_.take_turn();
      const uint64_t bytes = repacks ? 36'000 : 60'000;
      const int64_t work_us = repacks ? 2000 : 100;
      const int64_t took_us =
          std::max(work_us, static_cast<int64_t>(static_cast<double>(bytes) / link_mb_per_s));
      now_us_ += took_us;
      ticks_.all += took_us;
      ticks_.idle += busy == Busy::kNo ? took_us - work_us : 0;
      own_us_ += busy == Busy::kWithAJob ? took_us : work_us;
      pace_.note_sent(bytes, took_us, took_us - work_us, now_us_);
      repacked += repacks ? 1 : 0;
    }
    return repacked / pages;
  }

  CoreTicks ticks_;
  int64_t now_us_ = 0;
  uint64_t own_us_ = 0;
  Pace pace_{[this] { return Pace::Usage{ticks_, own_us_ / 1000}; }};
};

TEST_F(PaceTest, RepacksAllOnAThinLink) { EXPECT_GT(send_for(10, 12), 0.97); }

TEST_F(PaceTest, RepacksNothingOnAFastLinkEvenAfterAStall) {
  EXPECT_EQ(send_for(1, 125), 0);
  EXPECT_EQ(send_for(1, 1), 0);
  EXPECT_EQ(send_for(1, 125), 0);
}

TEST_F(PaceTest, FindsOutThatALinkHasBecomeFast) {
  send_for(2, 12);
  send_for(3, 125);
  EXPECT_EQ(send_for(3, 125), 0);
}

TEST_F(PaceTest, YieldsTheCoresToAJob) {
  send_for(2, 5);
  send_for(2, 5, Busy::kWithAJob);
  EXPECT_EQ(send_for(2, 5, Busy::kWithAJob), 0);
}

TEST_F(PaceTest, CompetesWithOtherProcessesOnlyOnASlowLink) {
  EXPECT_EQ(send_for(2, 12, Busy::kWithOthers), 0);
  EXPECT_GT(send_for(10, 5, Busy::kWithOthers), 0.95);
}

}  // namespace
}  // namespace prefixsort
