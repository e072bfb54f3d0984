#include "catalog/config/copy_sets.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "catalog/config/cluster_file.h"

namespace prefixsort {
namespace {

// One node a machine, listed rack by rack.
ClusterFile in_racks(const std::vector<size_t>& sizes) {
  ClusterFile cluster;
  for (size_t rack = 0; rack < sizes.size(); ++rack) {
    for (size_t at = 0; at < sizes[rack]; ++at)
      cluster.nodes.push_back(
          {.machine = std::to_string(cluster.nodes.size()), .rack = std::to_string(rack)});
  }
  return cluster;
}

// The second copies that each node gets, if every node deals one unit among its partners.
std::vector<double> intake(const CopySets& sets, size_t nodes) {
  std::vector<double> copies(nodes);
  for (NodeId node = 0; node < nodes; ++node) {
    for (const NodeId partner : sets.partners(node))
      copies[partner] += 1.0 / static_cast<double>(sets.partners(node).size());
  }
  return copies;
}

TEST(CopySetsTest, WithNoRacksAFewPartnersAreFarAwayAndShareTheLoadEvenly) {
  for (size_t machines = 3; machines < 300; ++machines) {
    const CopySets sets(in_racks({machines}));
    EXPECT_FALSE(sets.has_racks());
    for (NodeId node = 0; node < machines; ++node) {
      ASSERT_EQ(sets.partners(node).size(), machines < 8 ? machines - 1 : 3 + (machines % 2));
      for (const NodeId partner : sets.partners(node))
        ASSERT_GE(std::max(node, partner) - std::min(node, partner),
                  (machines / 2) - (machines < 8 ? machines / 2 : 1));
    }
    for (const double copies : intake(sets, machines)) ASSERT_NEAR(copies, 1, 1e-9);
    EXPECT_EQ(sets.apart(0, 1), machines < 8);
  }
}

TEST(CopySetsTest, PartnersAreFewAndInOtherRacksHoweverUnevenThoseAre) {
  const std::vector<std::vector<size_t>> rooms = {
      {2, 2},     {4, 4},         {3, 3, 3}, {40, 40, 40, 7}, {1, 9, 4, 20, 12},
      {30, 5, 5}, {20, 19, 1, 1}, {7, 1},    {400, 400}};
  for (const std::vector<size_t>& sizes : rooms) {
    const ClusterFile cluster = in_racks(sizes);
    const CopySets sets(cluster);
    const size_t machines = cluster.nodes.size();
    size_t ends = 0;
    for (NodeId node = 0; node < machines; ++node) {
      ASSERT_FALSE(sets.partners(node).empty());
      ends += sets.partners(node).size();
      for (const NodeId partner : sets.partners(node))
        ASSERT_NE(cluster.nodes[node].rack, cluster.nodes[partner].rack);
    }
    EXPECT_LE(ends / 2, 2 * machines) << "fatal pairs";
    // The other racks must take all second copies of the largest.
    const size_t largest = std::ranges::max(sizes);
    const double least =
        std::max(1.0, static_cast<double>(largest) / static_cast<double>(machines - largest));
    EXPECT_LE(1 + std::ranges::max(intake(sets, machines)), 1.25 * (1 + least)) << machines;
  }
}

TEST(CopySetsTest, ADrainedRackIsNoSecondRack) {
  ClusterFile cluster = in_racks({4, 1});
  cluster.nodes[4].drained = true;
  const CopySets sets(cluster);
  EXPECT_FALSE(sets.has_racks());
  EXPECT_TRUE(std::ranges::equal(sets.partners(0), std::vector<NodeId>{1, 2, 3}));
}

TEST(CopySetsTest, TheNodesOfOneMachineAreNeverApart) {
  ClusterFile cluster = in_racks({6});
  for (NodeId node = 0; node < 6; ++node) cluster.nodes[node].machine = std::to_string(node % 3);
  const CopySets sets(cluster);
  EXPECT_FALSE(sets.apart(0, 3));
  EXPECT_TRUE(std::ranges::equal(sets.partners(0), std::vector<NodeId>{1, 4, 2, 5}));
}

}  // namespace
}  // namespace prefixsort
