#include "exchange/owner/window_size.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr size_t kReplyBytes = 24'000;

// After a while of replies that come every `gap_ms`.
WindowSize after_replies(int64_t gap_ms, int64_t round_trip_ms, int64_t held_ms,
                         size_t reply_bytes = kReplyBytes, int64_t queued_ms = 20) {
  WindowSize size;
  for (int64_t now_ms = 1000; now_ms < 20'000; now_ms += gap_ms) {
    size.note_call({reply_bytes, round_trip_ms + queued_ms + held_ms, held_ms, round_trip_ms}, now_ms);
    size.note_reply(0, reply_bytes);
  }
  return size;
}

TEST(WindowSize, AThinLinkGetsAShortWindow) {
  EXPECT_NEAR(after_replies(1, 0, 0, 12'000).bytes(), 300 << 10, 1000);
  EXPECT_NEAR(after_replies(20, 0, 0).bytes(), 6.5 * kReplyBytes, 1000);
  EXPECT_NEAR(after_replies(200, 0, 0).bytes(), 64 << 10, 1000);
}

TEST(WindowSize, RepliesThatWouldQueueForSecondsComeInPiecesAndDoNotLapse) {
  WindowSize size;
  for (int64_t now_ms = 1000; now_ms < 6000; now_ms += 400) {
    size.note_call({100'000, 1600, 0, 0}, now_ms);
    size.note_reply(0, 100'000);
  }
  EXPECT_EQ(size.piece_bytes(), 32U << 10);
  EXPECT_NEAR(size.bytes(), 100'000, 5000);
  EXPECT_GT(size.lapse_ms(), 1600);
}

TEST(WindowSize, ManyLargeRepliesFitIfTheLinkClearsThemSoon) {
  EXPECT_NEAR(after_replies(2, 0, 0, 60'000).bytes(), 16 * 60'000, 1000);
  EXPECT_NEAR(after_replies(10, 0, 0, 60'000).bytes(), 8 * 60'000, 1000);
}

TEST(WindowSize, ALongPathAddsWhatItHolds) {
  EXPECT_NEAR(after_replies(2, 20, 0).bytes() - after_replies(2, 0, 0).bytes(), 20 * 12'000, 10'000);
}

TEST(WindowSize, BusyOriginsWidenIt) {
  EXPECT_NEAR(after_replies(2, 0, 63).bytes() / after_replies(2, 0, 0).bytes(), 4, 0.1);
}

TEST(WindowSize, OnlyTimeInTheLinksQueuesShowsThatTheyAreBusy) {
  EXPECT_FALSE(WindowSize().links_are_busy());
  EXPECT_TRUE(after_replies(2, 0, 0).links_are_busy());
  for (const int64_t round_trip_ms : {0, 80}) {
    for (const int64_t held_ms : {0, 200})
      EXPECT_FALSE(after_replies(2, round_trip_ms, held_ms, 10 * kReplyBytes).links_are_busy());
  }
}

TEST(WindowSize, RepliesAreCutSmallOnlyForBusyOrUnknownLinks) {
  EXPECT_EQ(WindowSize().smooth_bytes(), 32U << 10);
  EXPECT_EQ(after_replies(20, 0, 0).smooth_bytes(), 32U << 10);
  EXPECT_GT(after_replies(20, 0, 0, 10 * kReplyBytes).smooth_bytes(), 10 * kReplyBytes);
}

TEST(WindowSize, AThinLinkWithAQueueGetsManySmallPieces) {
  for (const size_t worthwhile_bytes : {0, 32 << 10}) {
    const WindowSize thin = after_replies(7, 0, 0, 8000, 130);
    EXPECT_EQ(thin.smooth_bytes(worthwhile_bytes), 8U << 10);
    EXPECT_GE(thin.bytes() / (8 << 10), 16);
  }
  EXPECT_EQ(after_replies(10, 0, 0, 120'000, 80).smooth_bytes(128 << 10), 128U << 10);
}

TEST(WindowSize, EachKindOfCallHasItsOwnSize) {
  WindowSize size = after_replies(2, 0, 0);
  for (int left = 300; left > 0; --left) size.note_reply(1, 500);
  EXPECT_NEAR(size.expected_bytes(0), kReplyBytes, 10);
  EXPECT_NEAR(size.expected_bytes(1), 500, 10);
}

}  // namespace
}  // namespace prefixsort
