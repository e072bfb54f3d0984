#include <gtest/gtest.h>

#include "net/test_nodes.h"

namespace prefixsort {
namespace {

// Node 1 has called node 0. From then on, node 0 finds its port closed, as behind a firewall.
class EndedPeerTest : public testing::Test {
 protected:
  EndedPeerTest() {
    watcher_.serve(echo);
    peer_.emplace(test_options(1, false, watcher_.port()));
    peer_->call(0, "hello", {});
  }

  static uint16_t closed_port() {
    Network listener(test_options(1, false));
    listener.serve(echo);
    return listener.port();
  }

  bool is_found_ended(int seconds) {
    for (int tries = 0; tries < 10 * seconds && !ended_; ++tries) {
      watcher_.check_ended(1, [this] { ended_ = true; });
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    return ended_;
  }

  std::atomic<bool> ended_ = false;
  Network watcher_{test_options(0, false, closed_port())};
  std::optional<Network> peer_;
};

TEST_F(EndedPeerTest, AProcessThatHasGoneIsKnownToHave) {
  peer_.reset();
  EXPECT_TRUE(is_found_ended(20));
}

TEST_F(EndedPeerTest, ALiveOneIsNotThoughItHangsUpAndIsRefused) {
  if (peer_) peer_->disconnect(0);
  EXPECT_EQ(start_call(watcher_, 1, "hello").get().outage, Outage::kNone);
  EXPECT_FALSE(is_found_ended(2));
}

}  // namespace
}  // namespace prefixsort
