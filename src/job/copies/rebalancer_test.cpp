#include "job/copies/rebalancer.h"

#include <gtest/gtest.h>

#include <random>

#include "catalog/config/cluster_file.h"
#include "job/scheduling/safety.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kPayer = 9;

// Nodes that copy at once. Every deletion is checked to leave two copies, each with its parent.
class RebalancerTest : public testing::Test {
 protected:
  void set_nodes(NodeId count, NodeId per_rack = 0) {
    ClusterFile cluster;
    world_.nodes.clear();
    for (NodeId node = 0; node < count; ++node) {
      world_.nodes.push_back({.machine = node, .up = true});
      cluster.nodes.push_back(
          {.machine = std::to_string(node), .rack = per_rack == 0 ? "" : std::to_string(node / per_rack)});
    }
    world_.copy_sets = CopySets(cluster);
    ++world_.version;
  }

  // A segment of job 1, and a delta on it for each later job.
  void add_range(NodeId one, NodeId other, uint64_t bytes, uint64_t versions = 1) {
    ++ranges_;
    for (uint64_t job = 1; job <= versions; ++job) {
      pb::FileInfo info;
      *info.mutable_name() = file_name(job, pb::KIND_SEGMENT, ranges_);
      info.set_bytes(job == 1 ? bytes : bytes / 50);
      if (job > 1) *info.mutable_segment()->mutable_parent() = file_name(job - 1, pb::KIND_SEGMENT, ranges_);
      for (const NodeId node : {one, other}) index_.add(node, info);
      infos_[to_key(info.name())] = info;
      live_[to_key(info.name())] = kPayer;
    }
  }

  void step() {
    world_.now_ms += 100;
    rebalancer_.advance(may_start_);
    for (const auto& [job, command] : std::exchange(copies_, {})) {
      if (command.request.has_check_files()) {
        Outcome verdict;
        if (checks_fail_) verdict.error.emplace(Fault::kCorrupt, "it fails its checksum");
        command.settled(verdict);
        continue;
      }
      const FileKey file = to_key(command.request.copy_file().name());
      const pb::FileInfo& info = infos_.at(file);
      ASSERT_EQ(job, kPayer);
      ASSERT_EQ(command.counter, Counter::kMirror);
      ASSERT_TRUE(index_.files(command.node).contains(file) && rebalancer_.in_transit().contains(file));
      ASSERT_TRUE(!info.segment().has_parent() ||
                  index_.files(command.target).contains(to_key(info.segment().parent())));
      moved_bytes_ += info.bytes();
      Outcome outcome;
      if (command.target == full_) {
        outcome.error.emplace(Fault::kDisk, "the disk is full");
        ++failures_;
      } else {
        index_.add(command.target, info);
      }
      command.settled(outcome);
    }
  }

  void remove(const std::vector<PlacedFile>& files) {
    for (const auto& [node, name] : files) {
      index_.remove(node, name);
      ASSERT_EQ(machines_keeping(world_, index_.holders(name)), 2U);
    }
  }

  void pass_minutes(int minutes) {
    for (int steps = 0; steps < 600 * minutes; ++steps) step();
  }

  void expect_settled_and_apart() {
    const uint64_t before = moved_bytes_;
    ++world_.version;
    pass_minutes(1);
    EXPECT_EQ(moved_bytes_, before) << "it has not settled";
    for (const auto& [file, job] : live_) {
      const std::vector<NodeId> holders = index_.holders(to_name(file));
      ASSERT_EQ(holders.size(), 2U);
      ASSERT_TRUE(world_.copy_sets.apart(holders[0], holders[1]));
      ASSERT_TRUE(std::ranges::is_permutation(
          holders, index_.holders(file_name(1, pb::KIND_SEGMENT, std::get<2>(file)))));
    }
  }

  uint64_t stored_bytes() const {
    uint64_t sum = 0;
    for (NodeId node = 0; node < world_.nodes.size(); ++node) sum += index_.bytes_on(node);
    return sum;
  }
  double share_of(NodeId node) const {
    return static_cast<double>(index_.bytes_on(node) * world_.nodes.size()) /
           static_cast<double>(stored_bytes());
  }
  size_t fatal_pairs() const {
    std::set<std::pair<NodeId, NodeId>> pairs;
    for (const auto& [file, job] : live_) {
      const std::vector<NodeId> holders = index_.holders(to_name(file));
      pairs.insert(std::minmax(holders[0], holders[1]));
    }
    return pairs.size();
  }
  void fill_evenly(NodeId nodes, unsigned ranges_each) {
    for (unsigned turn = 0; turn < ranges_each; ++turn) {
      for (NodeId node = 0; node < nodes; ++node) {
        const auto partners = world_.copy_sets.partners(node);
        add_range(node, partners[turn % partners.size()], 10 * kMiB, 3);
      }
    }
  }

  World world_;
  FileIndex index_;
  Rebalancer rebalancer_{
      world_,
      index_,
      {.live_files = [this] { return live_; },
       .is_in_use = [this](uint64_t) { return in_use_; },
       .run = [this](uint64_t job, const NodeCommand& command) { copies_.emplace_back(job, command); },
       .remove = [this](uint64_t, const auto& files) { remove(files); }}};
  std::vector<std::pair<uint64_t, NodeCommand>> copies_;
  LiveFiles live_;
  std::map<FileKey, pb::FileInfo> infos_;
  uint64_t ranges_ = 0;
  uint64_t moved_bytes_ = 0;
  bool may_start_ = true;
  bool in_use_ = false;
  bool checks_fail_ = false;
  NodeId full_ = kNoNode;
  unsigned failures_ = 0;
};

TEST_F(RebalancerTest, NeighboursMoveApartOnceWithAllTheirVersions) {
  for (const NodeId per_rack : {0, 8}) {
    set_nodes(32, per_rack);
    const uint64_t stored_before = stored_bytes();
    moved_bytes_ = 0;
    for (NodeId range = 0; range < 32 * 6; ++range)
      add_range(range % 32, (range % 32) ^ (1 + (range / 32 % 3)), 10 * kMiB, 3);
    pass_minutes(2);
    expect_settled_and_apart();
    EXPECT_EQ(moved_bytes_, (stored_bytes() - stored_before) / 2);
    EXPECT_LE(fatal_pairs(), 48U);
    for (NodeId node = 0; node < 32; ++node) EXPECT_LT(share_of(node), 1.35);
  }
}

// Nodes 0 to 3 are one rack. The second of three versions was written while the other rack was away.
TEST_F(RebalancerTest, CopiesMoveApartThoughTheirFamiliesHaveSecondCopiesInEveryRack) {
  set_nodes(5, 4);
  for (const uint64_t versions : {2, 3}) {
    for (const auto& [one, other] : {std::pair<NodeId, NodeId>{0, 1}, {3, 2}}) {
      add_range(one, 4, 0, versions);
      const auto shift = [&](uint64_t job, NodeId from, NodeId to) {
        const pb::FileName name = file_name(job, pb::KIND_SEGMENT, ranges_);
        index_.remove(from, name);
        index_.add(to, infos_.at(to_key(name)));
      };
      shift(2, 4, other);
      if (versions == 3) shift(3, one, other);
    }
  }
  pass_minutes(1);
  for (const auto& [file, job] : live_) {
    const std::vector<NodeId> holders = index_.holders(to_name(file));
    ASSERT_EQ(holders.size(), 2U);
    EXPECT_TRUE(world_.copy_sets.apart(holders[0], holders[1]));
  }
}

TEST_F(RebalancerTest, NewNodesComeToHoldTheirShare) {
  set_nodes(48, 8);
  fill_evenly(48, 9);
  pass_minutes(1);
  EXPECT_EQ(moved_bytes_, 0U);
  set_nodes(64, 8);
  pass_minutes(5);
  expect_settled_and_apart();
  for (NodeId node = 0; node < 64; ++node) EXPECT_NEAR(share_of(node), 1, 0.16) << node;
  EXPECT_LE(moved_bytes_, stored_bytes() / 4) << "more than the new nodes' share";
  EXPECT_LE(fatal_pairs(), 64U * 4);
}

TEST_F(RebalancerTest, RandomHeapsSettleBelowOneAndAHalfTimesTheMean) {
  std::mt19937 random(1);
  set_nodes(16, 4);
  fill_evenly(16, 3);
  for (int night = 0; night < 60; ++night) {
    add_range(0, 8, (1 + (random() % 25)) * kMiB, 1 + (random() % 3));
    pass_minutes(1);
    for (NodeId node = 0; node < 16; ++node) ASSERT_LT(share_of(node), 1.5) << night;
  }
  expect_settled_and_apart();
}

TEST_F(RebalancerTest, AThousandNewNodesAmongTenThousandGetTheirShareInOnePlan) {
  set_nodes(9000, 40);
  fill_evenly(9000, 5);
  set_nodes(10'000, 40);
  const MovePlan plan = plan_moves(world_, index_, live_, {}, false);
  EXPECT_GE(plan.moves.size(), 8000U);
  EXPECT_LE(plan.moves.size(), 9000U);
}

TEST_F(RebalancerTest, AJobThatNeedsTheTableFindsItsCopiesWhereTheyWere) {
  set_nodes(8, 4);
  add_range(0, 1, kMiB, 3);
  may_start_ = false;
  pass_minutes(1);
  EXPECT_EQ(moved_bytes_, 0U);
  may_start_ = true;
  while (moved_bytes_ == 0) step();
  in_use_ = true;
  pass_minutes(1);
  EXPECT_EQ(index_.bytes_on(0) + index_.bytes_on(1), stored_bytes());
  in_use_ = false;
  pass_minutes(1);
  expect_settled_and_apart();
}

TEST_F(RebalancerTest, TheOldCopyStaysIfTheOtherHolderIsLostMeanwhile) {
  set_nodes(8, 4);
  add_range(0, 1, kMiB);
  while (moved_bytes_ == 0) step();
  world_.nodes[1].up = false;
  ++world_.version;
  pass_minutes(1);
  EXPECT_EQ(machines_keeping(world_, index_.holders(file_name(1, pb::KIND_SEGMENT, 1))), 2U);
}

TEST_F(RebalancerTest, AFullDiskIsTriedEverMoreRarely) {
  set_nodes(8);
  fill_evenly(8, 6);
  set_nodes(9);
  full_ = 8;
  pass_minutes(30);
  EXPECT_LE(failures_, 12U);
  full_ = kNoNode;
  pass_minutes(90);
  EXPECT_GT(share_of(8), 0.8);
}

TEST_F(RebalancerTest, NoCopyIsGivenUpUnlessTheOneThatStaysPassesItsCheck) {
  set_nodes(4, 2);
  add_range(0, 1, kMiB);
  const pb::FileName name = file_name(1, pb::KIND_SEGMENT, ranges_);
  for (int steps = 0; steps < 1000 && index_.holders(name).size() == 2; ++steps) step();
  checks_fail_ = true;
  for (int steps = 0; steps < 5; ++steps) step();
  EXPECT_TRUE(rebalancer_.in_transit().empty());
  EXPECT_EQ(index_.holders(name).size(), 3U);
}

}  // namespace
}  // namespace prefixsort
