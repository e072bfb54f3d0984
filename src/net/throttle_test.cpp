#include "net/throttle.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "net/test_nodes.h"

namespace prefixsort {
namespace {

constexpr Charge kHeld{7, Counter::kSort};

constexpr int64_t kStepMs = 10;

// A sender that always fills its window.
void send_for(int64_t duration_ms, SendWindow& window, uint64_t link_bytes_per_ms,
              int64_t round_trip_ms = 0) {
  for (; duration_ms > 0; duration_ms -= kStepMs) {
    const uint64_t open_bytes = window.bytes();
    const uint64_t bytes =
        std::min(link_bytes_per_ms * kStepMs, open_bytes * kStepMs / std::max(round_trip_ms, kStepMs));
    window.note(bytes, open_bytes, kStepMs, round_trip_ms);
  }
}

TEST(ShortWindow, FillsAnyLinkAndQueuesLittle) {
  for (const uint64_t bytes_per_ms : {12'500, 125'000, 1'250'000}) {
    ShortWindow window;
    window.note_connection(0, 1448);
    for (int look = 0; look < 100; ++look) {
      const uint64_t moved_bytes = std::min(window.bytes(), bytes_per_ms);
      window.note(moved_bytes, window.bytes() - moved_bytes, 1);
    }
    EXPECT_GT(window.bytes(), bytes_per_ms * 3 / 2);
    EXPECT_LE(window.bytes(), bytes_per_ms * 2);
  }
}

TEST(SendWindow, FollowsTheLinkUpAndDown) {
  SendWindow window;
  for (const uint64_t bytes_per_ms : {125, 12'500, 1'250'000, 125}) {
    send_for(3000, window, bytes_per_ms);
    EXPECT_NEAR(static_cast<double>(window.bytes()) / static_cast<double>(bytes_per_ms), SendWindow::kQueueMs,
                10);
  }
}

TEST(SendWindow, FillsALongPath) {
  SendWindow window;
  send_for(5000, window, 12'500, 280);
  EXPECT_GE(window.bytes(), 12'500 * 280);
}

TEST(SendWindow, ABurstIsNotTakenForTheLinksSpeed) {
  SendWindow window;
  window.note(128 << 10, 0, 0, 0);
  EXPECT_EQ(window.bytes(), 64 << 10);
}

TEST(SendWindow, TwoNewProcessesQueueLittleOnAThinLink) {
  constexpr uint64_t kBytesPerMs = 125;
  EXPECT_LE(2 * SendWindow().bytes(), kBytesPerMs * SendWindow::kQueueMs);
}

TEST(SendWindow, AQueueIsNotTakenForDistance) {
  SendWindow window;
  send_for(3990, window, 500);
  const uint64_t before = window.bytes();
  window.note(500 * kStepMs, before, kStepMs, 250);
  EXPECT_EQ(window.bytes(), before);
}

TEST(SendWindow, OutlastsAnIdleSpell) {
  SendWindow window;
  send_for(3000, window, 12'500);
  const uint64_t before = window.bytes();
  for (int second = 1; second < 100; ++second) window.note(2000, 0, 1000, 0);
  EXPECT_GE(window.bytes(), before);
}

TEST(SendWindow, OutlastsAPauseOfItsProcess) {
  SendWindow window;
  send_for(3000, window, 500);
  const uint64_t before = window.bytes();
  send_for(500, window, 450);
  window.note(0, 0, 2000, 0);
  EXPECT_EQ(window.bytes(), before);
}

TEST(Throttle, UrgentWritersGoFirstAndTheOthersKeepTheirTurns) {
  boost::asio::io_context io;
  Throttle throttle(io);
  std::vector<int> order;
  for (const int socket : {1, 2, 3, 4})
    throttle.wait({socket, socket == 4, [&order, socket] { order.push_back(socket); }});
  throttle.hurry(3);
  io.run();
  EXPECT_EQ(order, std::vector({3, 4, 1, 2}));
}

TEST(Throttle, APeerThatStopsReadingHoldsUpNoOther) {
  std::promise<void> stopped;
  std::promise<void> wake;
  Network deaf(test_options(1, false));
  deaf.serve([&](const std::shared_ptr<Incoming>& incoming) {
    if (incoming->body == "stop") {
      stopped.set_value();
      wake.get_future().wait();
    }
    echo(incoming);
  });
  Network sound(test_options(2, false));
  sound.serve(echo);
  NetworkOptions options = test_options(0, false);
  options.address_of = [&](NodeId node) {
    return fmt::format("127.0.0.1:{}", (node == 1 ? deaf : sound).port());
  };
  Network caller(std::move(options));

  const std::string large(20 << 20, 'k');
  start_call(caller, 1, "stop");
  stopped.get_future().wait();
  std::future<Reply> held = start_call(caller, 1, large, {kHeld});
  EXPECT_TRUE(eventually([&] { return caller.meter().of_job(kHeld.job).sent != ByteCounts{}; }));
  const Reply passed = start_call(caller, 2, large, {.timeout_ms = 20'000}).get();
  wake.set_value();
  EXPECT_TRUE(passed.body == large);
  EXPECT_TRUE(held.get().body == large);
}

}  // namespace
}  // namespace prefixsort
