#include <gtest/gtest.h>

#include <set>

#include "input/test_support.h"
#include "load/chunk_cutter.h"
#include "load/placement.h"

namespace prefixsort {
namespace {

std::string unpack(const ChunkFile& chunk) {
  return read_all(open_files({fmt::format("/proc/self/fd/{}", chunk.file().descriptor())}));
}

using ChunkCutterTest = InputTest;

TEST_F(ChunkCutterTest, ChunksOfInputOfUnknownSizeStartSmallAndGrow) {
  std::mt19937_64 random(1);
  const std::string text = "first\n" + random_lines(random, 8 << 20) + "\n";
  ChunkCutter cutter(open_files({write("keys", "!header\n" + text)}),
                     {.scratch = folder_, .wanted_chunks = 8});
  std::string seen;
  std::vector<uint64_t> sizes;
  while (const std::optional<ChunkFile> chunk = cutter.next([] {})) {
    const std::string lines = unpack(*chunk);
    EXPECT_EQ(chunk->totals().bytes, lines.size());
    EXPECT_EQ(chunk->totals().keys, std::ranges::count(lines, '\n'));
    sizes.push_back(lines.size());
    seen += lines;
  }
  EXPECT_TRUE(seen == text);
  EXPECT_LT(sizes.front(), 200 << 10);
  EXPECT_GT(std::ranges::max(sizes), 700 << 10);
  EXPECT_EQ(unpack(cutter.take_headers().value()), "!header\n");
}

Placement on_three_machines() {
  const std::vector<NodeId> nodes = {0, 1, 2, 3, 4, 5};
  return {nodes, nodes, [](NodeId a, NodeId b) { return a / 2 != b / 2; }, 7};
}

TEST(PlacementTest, EveryNodeGetsItsShareAndEveryPartnerOnAnotherMachine) {
  Placement placement = on_three_machines();
  std::map<NodeId, std::multiset<NodeId>> partners;
  std::set<uint64_t> ids;
  for (int chunk = 0; chunk < 24; ++chunk) {
    const Placement::Slot slot = placement.next_slot(0);
    EXPECT_TRUE(ids.insert(slot.chunk_id).second);
    partners[slot.holder].insert(placement.next_partner(slot.holder, 0));
  }
  EXPECT_EQ(partners[0], (std::multiset<NodeId>{2, 3, 4, 5}));
  EXPECT_EQ(partners[3], (std::multiset<NodeId>{0, 1, 4, 5}));
}

TEST(PlacementTest, AFailedNodesMachineIsPassedOver) {
  Placement placement = on_three_machines();
  placement.report_failure(2, 0);
  for (int chunk = 0; chunk < 4; ++chunk) EXPECT_GE(placement.next_partner(0, 10), 4U);
}

TEST(PlacementTest, PartnersAreInAnotherRackWhileOneWorks) {
  const std::vector<NodeId> nodes = {0, 1, 2, 3};
  Placement placement(nodes, nodes, std::not_equal_to(), 0,
                      [](NodeId a, NodeId b) { return a / 2 != b / 2; });
  for (int chunk = 0; chunk < 4; ++chunk) EXPECT_GE(placement.next_partner(0, 0), 2U);
  for (const NodeId node : {2, 3}) placement.report_failure(node, 0);
  EXPECT_EQ(placement.next_partner(0, 1), 1U);
}

TEST(PlacementTest, AMachineThatCannotCallOutHoldsNoMoreChunks) {
  Placement placement = on_three_machines();
  for (const NodeId partner : {2, 3, 4, 5}) placement.report_failure(partner, 5);
  placement.report_cut_off(0, 5);
  EXPECT_GE(placement.next_slot(6).holder, 2U);
  placement.report_copy(2, 4);
  for (int chunk = 0; chunk < 4; ++chunk) EXPECT_EQ(placement.next_partner(2, 7), 4U);
}

TEST(PlacementTest, FailedNodesAreUsedOnlyIfNoOtherIsLeft) {
  Placement placement = on_three_machines();
  for (const NodeId node : {3, 2, 4}) placement.report_failure(node, node);
  for (int chunk = 0; chunk < 4; ++chunk) EXPECT_EQ(placement.next_partner(0, 10), 5);
  placement.report_failure(5, 10);
  EXPECT_EQ(placement.next_partner(0, 11), 2);
}

}  // namespace
}  // namespace prefixsort
