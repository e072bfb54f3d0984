#include "leader/roster.h"

#include <gtest/gtest.h>

#include <deque>

#include "net/test_nodes.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 4;
constexpr int64_t kStartMs = 1'000'000;

// Node 0 leads, after node 3. The nodes answer everything at once, except orders to copy.
class RosterTest : public testing::Test {
 protected:
  RosterTest() {
    ClusterFile cluster;
    for (NodeId node = 0; node < kNodes; ++node) {
      NetworkOptions options = test_options(node, false);
      options.address_of = [this](NodeId peer) {
        return fmt::format("127.0.0.1:{}", networks_[peer].port());
      };
      networks_.emplace_back(options).serve([this](const std::shared_ptr<Incoming>& call) { serve(call); });
      cluster.nodes.push_back({.name = fmt::format("n{}", node), .machine = fmt::format("m{}", node)});
    }
    roster_.emplace(networks_[0], mailbox_, 1, 3, kStartMs).follow(cluster);
  }

  void serve(const std::shared_ptr<Incoming>& call) {
    const auto request = parse<pb::Request>(call->body);
    const std::lock_guard lock(mutex_);
    charges_[request.body_case()] = call->charge;
    if (request.has_copy_file()) return unanswered_.push_back(call);
    pb::Inventory inventory;
    inventory.set_version(1);
    call->answer(inventory.SerializeAsString());
  }

  bool soon(const std::function<bool()>& holds) {
    return eventually([&] {
      for (const Mailbox::Event& event : mailbox_->take({})) event();
      const std::lock_guard lock(mutex_);
      return holds();
    });
  }

  // Lets time pass, in which only these nodes send heartbeats.
  void pass(int64_t duration_ms, const std::vector<NodeId>& heard) {
    for (const int64_t end_ms = now_ms_ + duration_ms; now_ms_ < end_ms; now_ms_ += 100) {
      for (const NodeId node : heard) {
        roster_->hear(test_options(node, false).self, {}, now_ms_);
        ASSERT_TRUE(soon([&] { return roster_->world().up(node); }));
      }
      roster_->expire(now_ms_);
    }
  }

  std::mutex mutex_;
  std::map<int, Charge> charges_;  // of the last request of each kind
  std::vector<std::shared_ptr<Incoming>> unanswered_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::deque<Network> networks_;
  std::optional<Roster> roster_;
  int64_t now_ms_ = kStartMs;
};

TEST_F(RosterTest, ANewLeaderWaitsForAllButTheSilentOldOne) {
  pass(200, {0, 1});
  EXPECT_FALSE(roster_->assembled());
  pass(100, {0, 1, 2});
  EXPECT_TRUE(roster_->assembled());
}

TEST_F(RosterTest, OneLateNodeIsNoSignOfTheLeadersOwnLink) {
  pass(100, {0, 1, 2, 3});
  pass(1500, {0, 1, 2});
  EXPECT_TRUE(roster_->world().nodes[3].overdue);
  EXPECT_FALSE(roster_->hears_most_late(now_ms_));
  pass(1500, {0, 3});
  EXPECT_TRUE(roster_->hears_most_late(now_ms_));
  pass(2500, {0, 1, 2, 3});
  EXPECT_FALSE(roster_->hears_most_late(now_ms_));
}

TEST_F(RosterTest, CallingOffACopyCountsAsTheCopyDoes) {
  pass(100, {0, 1, 2, 3});
  NodeCommand copy{.task = 1, .node = 1, .counter = Counter::kMirror, .target = 2};
  copy.request.mutable_copy_file();
  roster_->run(7, copy, [] {}, [](const Outcome&) {});
  pass(5000, {0, 1, 3});
  ASSERT_TRUE(soon([&] { return charges_.contains(pb::Request::kCancel); }));
  EXPECT_EQ(charges_[pb::Request::kCancel].job, 7U);
  EXPECT_EQ(charges_[pb::Request::kCancel].counter, Counter::kMirror);
}

}  // namespace
}  // namespace prefixsort
