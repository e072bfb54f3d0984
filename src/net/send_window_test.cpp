#include "net/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace prefixsort {
namespace {

constexpr int64_t kStepMs = 10;

// A sender that always fills its window.
struct Sender {
  void run(uint64_t link_bytes_per_ms, int64_t duration_ms, int64_t round_trip_ms = 0) {
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms; now_ms += kStepMs) {
      const uint64_t turn_ms = std::max(round_trip_ms, kStepMs);
      const uint64_t bytes = std::min(link_bytes_per_ms * kStepMs, window.bytes() * kStepMs / turn_ms);
      window.metadata({bytes, window.bytes() * kStepMs, round_trip_ms}, now_ms);
    }
  }

  SendWindow window;
  int64_t now_ms = 0;
};

TEST(SendWindow, FollowsTheLinkUpAndDown) {
  Sender sender;
  for (const uint64_t bytes_per_ms : {125, 12'500, 1'250'000, 125}) {
    sender.run(bytes_per_ms, 3000);
    EXPECT_NEAR(static_cast<double>(sender.window.bytes()) / static_cast<double>(bytes_per_ms),
                SendWindow::kQueueMs, 10);
  }
}

TEST(SendWindow, FillsALongPath) {
  Sender sender;
  sender.run(12'500, 5000, 280);
  EXPECT_GE(sender.window.bytes(), 12'500 * 280);
}

TEST(SendWindow, ABurstIsNotTakenForTheLinksSpeed) {
  SendWindow window;
  const uint64_t before = window.bytes();
  window.metadata({.bytes = 128 << 10}, 0);
  EXPECT_EQ(window.bytes(), before);
}

TEST(SendWindow, OutlastsAnIdleSpell) {
  Sender sender;
  sender.run(12'500, 3000);
  const uint64_t before = sender.window.bytes();
  for (int64_t second = 1; second < 100; ++second)
    sender.window.metadata({.bytes = 2000}, sender.now_ms + (1000 * second));
  EXPECT_GE(sender.window.bytes(), before);
}

}  // namespace
}  // namespace prefixsort
