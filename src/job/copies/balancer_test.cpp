#include "job/copies/balancer.h"

#include <random>

#include "job/copies/test_copies.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMiB = 1 << 20;

// The first job of its range has made the whole file.
pb::FileName segment(uint64_t range, uint64_t version) {
  return file_name((4 * range) + version, pb::KIND_SEGMENT, range);
}

class BalancerTest : public testing::Test, public TestCopies {
 protected:
  // A table of one range: a segment, and a delta on it for each later version.
  void add_range(NodeId one, NodeId other, uint64_t bytes, uint64_t versions = 1) {
    ++ranges_;
    for (uint64_t version = 1; version <= versions; ++version) {
      const pb::FileName name = segment(ranges_, version);
      for (const NodeId node : {one, other})
        store(node, name, version == 1 ? bytes : bytes / 50,
              version == 1 ? pb::FileName() : segment(ranges_, version - 1));
      add_version(std::to_string(ranges_), name.job(), {name});
    }
  }
  void set_in_use(bool in_use) const {
    for (const auto& table : tables.all()) table->set_users({.has_others = in_use});
  }

  void expect_settled_and_apart() {
    const uint64_t before = sent_bytes;
    ++world.version;
    pass_minutes(1);
    EXPECT_EQ(sent_bytes, before) << "it has not settled";
    for (const auto& [file, info] : infos) {
      const std::vector<NodeId> holders = index.holders(to_name(file));
      ASSERT_EQ(holders.size(), 2U);
      ASSERT_TRUE(world.copy_sets.apart(holders[0], holders[1]));
      ASSERT_TRUE(std::ranges::is_permutation(holders, index.holders(segment(std::get<2>(file), 1))));
    }
  }

  uint64_t stored_bytes() const {
    uint64_t sum = 0;
    for (NodeId node = 0; node < world.nodes.size(); ++node) sum += index.bytes_on(node);
    return sum;
  }
  double share_of(NodeId node) const {
    return static_cast<double>(index.bytes_on(node) * world.nodes.size()) /
           static_cast<double>(stored_bytes());
  }
  size_t fatal_pairs() const {
    std::set<std::pair<NodeId, NodeId>> pairs;
    for (const auto& [file, info] : infos) {
      const std::vector<NodeId> holders = index.holders(to_name(file));
      pairs.insert(std::minmax(holders[0], holders[1]));
    }
    return pairs.size();
  }
  void fill_evenly(NodeId nodes, unsigned ranges_each) {
    for (unsigned turn = 0; turn < ranges_each; ++turn) {
      for (NodeId node = 0; node < nodes; ++node) {
        const auto partners = world.copy_sets.partners(node);
        add_range(node, partners[turn % partners.size()], 10 * kMiB, 3);
      }
    }
  }

  uint64_t ranges_ = 0;
};

TEST_F(BalancerTest, NeighboursMoveApartOnceWithAllTheirVersions) {
  for (const NodeId per_rack : {0, 8}) {
    set_nodes(32, per_rack);
    const uint64_t stored_before = stored_bytes();
    sent_bytes = 0;
    for (NodeId range = 0; range < 32 * 6; ++range)
      add_range(range % 32, (range % 32) ^ (1 + (range / 32 % 3)), 10 * kMiB, 3);
    pass_minutes(2);
    expect_settled_and_apart();
    EXPECT_EQ(sent_bytes, (stored_bytes() - stored_before) / 2);
    EXPECT_LE(fatal_pairs(), 48U);
    for (NodeId node = 0; node < 32; ++node) EXPECT_LT(share_of(node), 1.35);
  }
}

// Nodes 0 to 3 are one rack. The second of three versions was written while the other rack was away.
TEST_F(BalancerTest, CopiesMoveApartThoughTheirFamiliesHaveSecondCopiesInEveryRack) {
  set_nodes(5, 4);
  for (const uint64_t versions : {2, 3}) {
    for (const auto& [one, other] : {std::pair<NodeId, NodeId>{0, 1}, {3, 2}}) {
      add_range(one, 4, 0, versions);
      const auto shift = [&](uint64_t job, NodeId from, NodeId to) {
        const pb::FileName name = segment(ranges_, job);
        index.remove(from, name);
        index.add(to, infos.at(to_key(name)));
      };
      shift(2, 4, other);
      if (versions == 3) shift(3, one, other);
    }
  }
  pass_minutes(1);
  for (const auto& [file, info] : infos) {
    const std::vector<NodeId> holders = index.holders(to_name(file));
    ASSERT_EQ(holders.size(), 2U);
    EXPECT_TRUE(world.copy_sets.apart(holders[0], holders[1]));
  }
}

TEST_F(BalancerTest, NewNodesComeToHoldTheirShare) {
  set_nodes(48, 8);
  fill_evenly(48, 9);
  pass_minutes(1);
  EXPECT_EQ(sent_bytes, 0U);
  set_nodes(64, 8);
  pass_minutes(5);
  expect_settled_and_apart();
  for (NodeId node = 0; node < 64; ++node) EXPECT_NEAR(share_of(node), 1, 0.16) << node;
  EXPECT_LE(sent_bytes, stored_bytes() / 4) << "more than the new nodes' share";
  EXPECT_LE(fatal_pairs(), 64U * 4);
}

TEST_F(BalancerTest, RandomHeapsSettleBelowOneAndAHalfTimesTheMean) {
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

TEST_F(BalancerTest, AThousandNewNodesAmongTenThousandGetTheirShareInOnePlan) {
  set_nodes(9000, 40);
  fill_evenly(9000, 5);
  set_nodes(10'000, 40);
  const MovePlan plan = plan_moves(world, index, tables, {}, false);
  EXPECT_GE(plan.moves.size(), 8000U);
  EXPECT_LE(plan.moves.size(), 9000U);
}

TEST_F(BalancerTest, AJobThatNeedsTheTableFindsItsCopiesWhereTheyWere) {
  set_nodes(8, 4);
  add_range(0, 1, kMiB, 3);
  may_move = false;
  pass_minutes(1);
  EXPECT_EQ(sent_bytes, 0U);
  may_move = true;
  while (sent_bytes == 0) step();
  set_in_use(true);
  pass_minutes(1);
  EXPECT_EQ(index.bytes_on(0) + index.bytes_on(1), stored_bytes());
  set_in_use(false);
  pass_minutes(1);
  expect_settled_and_apart();
}

TEST_F(BalancerTest, TheOldCopyStaysIfTheOtherHolderIsLostMeanwhile) {
  set_nodes(8, 4);
  add_range(0, 1, kMiB);
  while (sent_bytes == 0) step();
  world.nodes[1].up = false;
  ++world.version;
  pass_minutes(1);
  EXPECT_EQ(machines_keeping(world, index.holders(segment(1, 1))), 2U);
}

TEST_F(BalancerTest, AFullDiskIsTriedEverMoreRarely) {
  set_nodes(8);
  fill_evenly(8, 6);
  set_nodes(9);
  refuses = [](const NodeCommand& command) { return command.target == 8; };
  pass_minutes(30);
  EXPECT_LE(refused, 12U);
  refuses = [](const NodeCommand&) { return false; };
  pass_minutes(90);
  EXPECT_GT(share_of(8), 0.8);
}

TEST_F(BalancerTest, NoCopyIsGivenUpUnlessTheOneThatStaysPassesItsCheck) {
  set_nodes(4, 2);
  add_range(0, 1, kMiB);
  const pb::FileName name = segment(ranges_, 1);
  for (int steps = 0; steps < 1000 && index.holders(name).size() == 2; ++steps) step();
  refuses = [](const NodeCommand& command) { return command.request.has_check_files(); };
  for (int steps = 0; steps < 50; ++steps) step();
  EXPECT_GT(refused, 0U);
  EXPECT_EQ(index.holders(name).size(), 3U);
}

}  // namespace
}  // namespace prefixsort
