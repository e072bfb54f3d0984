#include "leader/nodes/node_registry.h"

#include <gtest/gtest.h>

#include <deque>

#include "leader/leader.h"
#include "net/test_nodes.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 4;
constexpr int64_t kStartMs = 1'000'000;

class SetClockEnv : public NodeEnv {
 public:
  SetClockEnv(LeaderHost host, const int64_t& now_ms) : NodeEnv(std::move(host)), now_ms_(now_ms) {}
  int64_t steady_ms() const override { return now_ms_; }

 private:
  const int64_t& now_ms_;
};

// Node 0 leads, after node 3. The nodes answer everything at once, except copies and ranges.
class NodeRegistryTest : public testing::Test {
 protected:
  NodeRegistryTest() {
    ClusterFile cluster;
    for (NodeId node = 0; node < kNodes; ++node) {
      NetworkOptions options = test_options(node, false);
      options.address_of = [this](NodeId peer) {
        return fmt::format("127.0.0.1:{}", networks_[peer].port());
      };
      networks_.emplace_back(options).serve([=, this](const std::shared_ptr<Incoming>& call) {
        if (node != refusing_) serve(call);
      });
      cluster.nodes.push_back({.name = fmt::format("n{}", node), .machine = fmt::format("m{}", node)});
    }
    env_.emplace(
        LeaderHost{
            .self = 0, .network = networks_[0], .cluster = watch_, .silent_leader = 3, .buffers = buffers_},
        now_ms_);
    registry_.emplace(*env_, mailbox_, 1).follow(cluster);
  }

  void serve(const std::shared_ptr<Incoming>& call) {
    const auto request = parse<pb::Request>(call->body);
    const std::lock_guard lock(mutex_);
    charges_[request.body_case()] = call->charge;
    if (request.has_cancel())
      cancels_.emplace_back(request.cancel().down().begin(), request.cancel().down().end());
    if (request.has_get_inventory()) ++inventories_;
    if (request.has_copy_file() || request.has_run_range()) return unanswered_.push_back(call);
    pb::Inventory inventory;
    inventory.set_version(1);
    inventory.mutable_added()->Add(listed_.begin(), listed_.end());
    call->answer(inventory.SerializeAsString());
  }

  bool soon(const std::function<bool()>& holds) {
    return eventually([&] {
      for (const Mailbox::Event& event : mailbox_->take()) event();
      const std::lock_guard lock(mutex_);
      return holds();
    });
  }

  // Lets time pass, in which only these nodes send heartbeats.
  void pass(int64_t duration_ms, const std::vector<NodeId>& heard) {
    for (const int64_t end_ms = now_ms_ + duration_ms; now_ms_ < end_ms; now_ms_ += 100) {
      for (const NodeId node : heard) {
        registry_->hear(test_options(node, false).self, {}, now_ms_);
        ASSERT_TRUE(soon([&] { return registry_->world().up(node); }));
      }
      registry_->tick(now_ms_);
    }
  }

  static pb::Receipt receipt(NodeId node, pb::Kind kind, uint64_t version) {
    pb::Receipt made;
    made.set_node(node);
    made.set_incarnation(test_options(node, false).self.incarnation);
    made.set_version(version);
    *made.mutable_info()->mutable_name() = file_name(7, kind, 1);
    return made;
  }

  // Node 1 finishes a range, with its recovery file on node 2. Returns how many inventories that took.
  unsigned finish_range(const pb::Receipt& recovery) {
    NodeCommand command{.node = 1, .target = 2};
    command.request.mutable_run_range();
    const unsigned before = inventories_;
    bool settled = false;
    command.settled = [&](const Outcome&) { settled = true; };
    registry_->run(7, command, scope_, "failed");
    EXPECT_TRUE(soon([&] { return !unanswered_.empty(); }));
    pb::RangeOutcome outcome;
    *outcome.add_receipts() = recovery;
    *outcome.add_receipts() = receipt(1, pb::KIND_SEGMENT, 2);
    std::exchange(unanswered_, {}).at(0)->answer(outcome.SerializeAsString());
    EXPECT_TRUE(soon([&] { return settled; }));
    return inventories_ - before;
  }

  Scope scope_;
  std::mutex mutex_;
  std::vector<pb::FileInfo> listed_;
  std::vector<Ids> cancels_;  // the nodes that each names
  std::atomic<unsigned> inventories_ = 0;
  std::atomic<NodeId> refusing_ = kNoNode;
  std::map<int, Charge> charges_;  // of the last request of each kind
  std::vector<std::shared_ptr<Incoming>> unanswered_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::deque<Network> networks_;
  SpillBudget buffers_{1000};
  ClusterWatch watch_{{}};
  std::optional<SetClockEnv> env_;
  std::optional<NodeRegistry> registry_;
  int64_t now_ms_ = kStartMs;
};

TEST_F(NodeRegistryTest, ANewLeaderWaitsForAllButTheSilentOldOne) {
  refusing_ = 2;
  pass(200, {0, 1});
  EXPECT_FALSE(registry_->assembled());
  ASSERT_TRUE(soon([&] { return registry_->incarnation(2) != 0; }));
  refusing_ = kNoNode;
  pass(100, {0, 1, 2});
  EXPECT_TRUE(registry_->assembled());
}

TEST_F(NodeRegistryTest, ANewLeaderHardlyWaitsForANodeThatHasLongBeenAway) {
  env_->long_absent = {refusing_ = 2};
  pass(200, {0, 1});
  EXPECT_FALSE(registry_->assembled());
  pass(500, {0, 1});
  EXPECT_TRUE(registry_->assembled());
  EXPECT_FALSE(registry_->complete());
  EXPECT_EQ(to_ids(parse<pb::IdSet>(env_->heartbeat_answer())), Ids{2});
  pass(5000, {0, 1});
  EXPECT_EQ(to_ids(parse<pb::IdSet>(env_->heartbeat_answer())), (Ids{2, 3}));
}

TEST_F(NodeRegistryTest, OneLateNodeIsNoSignOfTheLeadersOwnLink) {
  pass(100, {0, 1, 2, 3});
  pass(1500, {0, 1, 2});
  EXPECT_TRUE(registry_->world().nodes[3].overdue);
  EXPECT_FALSE(registry_->liveness().hears_most_late());
  pass(1500, {0, 3});
  EXPECT_TRUE(registry_->liveness().hears_most_late());
  pass(2500, {0, 1, 2, 3});
  EXPECT_FALSE(registry_->liveness().hears_most_late());
}

TEST_F(NodeRegistryTest, ReceiptsStandInForInventories) {
  pass(100, {0, 1, 2, 3});
  EXPECT_EQ(finish_range(receipt(2, pb::KIND_RECOVERY, 2)), 0U);
  EXPECT_EQ(registry_->inventories().index().files(1).size(), 1U);
  EXPECT_EQ(registry_->inventories().index().files(2).size(), 1U);
}

TEST_F(NodeRegistryTest, AReceiptAfterAGapOrFromAnotherLifeIsNotBelieved) {
  pass(100, {0, 1, 2, 3});
  EXPECT_EQ(finish_range(receipt(2, pb::KIND_RECOVERY, 3)), 1U);
  pb::Receipt stale = receipt(2, pb::KIND_RECOVERY, 2);
  stale.set_incarnation(stale.incarnation() + 1);
  EXPECT_EQ(finish_range(stale), 1U);
  EXPECT_EQ(registry_->inventories().index().files(2).size(), 0U);
}

TEST_F(NodeRegistryTest, ALateReceiptDoesNotBringBackAFileThatIsGone) {
  pass(100, {0, 1, 2, 3});
  EXPECT_EQ(finish_range(receipt(2, pb::KIND_RECOVERY, 1)), 0U);
  EXPECT_EQ(registry_->inventories().index().files(2).size(), 0U);
}

TEST_F(NodeRegistryTest, OnlyCountsOfTheSameLifeAndVersionVouchForANode) {
  pass(100, {0, 1, 2, 3});
  std::vector<pb::Counts> round(3);
  for (NodeId node = 0; node < round.size(); ++node) {
    round[node].mutable_own()->set_node(node);
    round[node].mutable_own()->set_incarnation(test_options(node, false).self.incarnation +
                                               (node == 1 ? 1 : 0));
    round[node].set_inventory_version(node == 2 ? 2 : 1);
  }
  EXPECT_EQ(registry_->nodes_in_doubt(round), (std::vector<NodeId>{1, 2, 3}));
}

TEST_F(NodeRegistryTest, OnlyOpenJobsKeepTheMetadataOfTheirSources) {
  for (const uint64_t job : {7, 8}) {
    *listed_.emplace_back().mutable_name() = file_name(job, pb::KIND_SOURCE, 1);
    listed_.back().mutable_source()->set_runs(3);
  }
  const auto runs = [&](uint64_t job) {
    return registry_->inventories().index().of_job(job).sources.at(1).runs();
  };
  registry_->set_open_jobs({7});
  pass(100, {0});
  EXPECT_EQ(runs(7), 3U);
  EXPECT_EQ(runs(8), 0U);
  registry_->set_open_jobs({9});
  EXPECT_EQ(runs(7), 0U);
}

TEST_F(NodeRegistryTest, OnlyTheTasksThatNeedALostNodeAreTold) {
  pass(100, {0, 1, 2, 3});
  for (const auto& [node, target] : {std::pair<NodeId, NodeId>{0, 3}, {0, 3}, {1, 2}, {2, kNoNode}}) {
    NodeCommand range{.node = node, .target = target};
    range.request.mutable_run_range();
    registry_->run(7, range, scope_, "failed");
  }
  for (const NodeId node : {3, 2}) {
    registry_->lose(node, "its machine has failed");
    ASSERT_TRUE(soon([&] { return !cancels_.empty() && cancels_.back() == Ids{node}; }));
  }
  EXPECT_EQ(cancels_, (std::vector<Ids>{{3}, {2}}));
}

TEST_F(NodeRegistryTest, CallingOffACopyCountsAsTheCopyDoes) {
  pass(100, {0, 1, 2, 3});
  NodeCommand copy{.node = 1, .counter = Counter::kMirror, .target = 2};
  copy.request.mutable_copy_file();
  registry_->run(7, copy, scope_, "failed");
  pass(5000, {0, 1, 3});
  ASSERT_TRUE(soon([&] { return charges_.contains(pb::Request::kCancel); }));
  EXPECT_EQ(charges_[pb::Request::kCancel].job, 7U);
  EXPECT_EQ(charges_[pb::Request::kCancel].counter, Counter::kMirror);
}

TEST_F(NodeRegistryTest, ANewLeaderNeedsOneCallForANodeThatHasNotFoundIt) {
  registry_->tick(now_ms_);
  ASSERT_TRUE(soon([&] { return registry_->nodes_up().size() == 3; }));
  registry_->tick(now_ms_);
  EXPECT_TRUE(registry_->assembled());
  EXPECT_EQ(inventories_, 3U) << "the silent old leader is left alone";
}

TEST_F(NodeRegistryTest, AnyFrameOfItsPresentLifeKeepsANodeUp) {
  pass(100, {0, 1, 2, 3});
  for (int second = 0; second < 5; ++second) {
    registry_->hear(test_options(1, false).self, now_ms_);
    registry_->hear({2, test_options(2, false).self.incarnation + 1}, now_ms_);
    pass(1000, {0, 3});
  }
  EXPECT_EQ(registry_->nodes_up(), (std::vector<NodeId>{0, 1, 3}));
}

TEST_F(NodeRegistryTest, TheSpillBuffersDoWithoutWhatTheLeaderHoldsUntilItsTermEnds) {
  env_->take_memory(300);
  env_->take_memory(200);
  EXPECT_EQ(buffers_.free_bytes, 800);
  env_.reset();
  EXPECT_EQ(buffers_.free_bytes, 1000);
}

}  // namespace
}  // namespace prefixsort
