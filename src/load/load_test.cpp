#include <gtest/gtest.h>

#include <set>
#include <sstream>

#include "input/test_support.h"
#include "load/chunk_cutter.h"
#include "load/placement.h"
#include "load/transfers.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

Path path_of(const ChunkFile& chunk) { return fmt::format("/proc/self/fd/{}", chunk.file().descriptor()); }

std::string unpack(const ChunkFile& chunk) { return read_all(open_files({path_of(chunk)})); }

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

std::multiset<std::string> lines_in(const std::string& text) {
  std::multiset<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.insert(line);
  return lines;
}

TEST_F(ChunkCutterTest, ThreadsThatShareChunksAndFilesLoseNoLine) {
  std::mt19937_64 random(1);
  std::string text;
  std::vector<Path> paths;
  for (const size_t bytes : {3 << 20, 10, 5 << 20, 100 << 10, 1 << 20}) {
    const std::string lines = "first\n" + random_lines(random, bytes) + "\n";
    paths.push_back(write(std::to_string(bytes), lines));
    text += lines;
  }
  for (const uint64_t wanted_chunks : {3, 100}) {
    ChunkCutter cutter(
        open_files(paths),
        {.scratch = folder_, .expected_bytes = text.size(), .wanted_chunks = wanted_chunks, .readers = 3});
    std::mutex mutex;
    std::string seen;
    uint64_t chunks = 0;
    Crew().run(8, [&] {
      while (const std::optional<ChunkFile> chunk = cutter.next([] {})) {
        const std::lock_guard lock(mutex);
        check_chunk(File::open(path_of(*chunk)));
        const std::string lines = unpack(*chunk);
        EXPECT_EQ(chunk->totals().bytes, lines.size());
        seen += lines;
        ++chunks;
      }
    });
    EXPECT_TRUE(lines_in(seen) == lines_in(text));
    EXPECT_LE(chunks, wanted_chunks + 1);
  }
}

TEST_F(ChunkCutterTest, AnyFlippedBitOfAChunkIsFound) {
  ChunkFile chunk(folder_);
  chunk.add("ant\nbee\n");
  chunk.add("cat\n");
  EXPECT_NO_THROW(check_chunk(File::open(path_of(chunk)))) << "without a trailer";
  chunk.finish();
  const std::string stored = read_file(path_of(chunk));
  EXPECT_NO_THROW(check_chunk(File::open(write("chunk", stored))));
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::string damaged = stored;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THROW(check_chunk(File::open(write("chunk", damaged))), Error) << bit;
  }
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

TEST(PlacementTest, ChunksUnderWayLeaveAHolderThatIsCutOffWhileAnotherIsLeft) {
  Placement placement = on_three_machines();
  placement.report_cut_off(0, 5);
  EXPECT_TRUE(placement.is_cut_off_since(0, 4, 6));
  EXPECT_FALSE(placement.is_cut_off_since(0, 5, 6)) << "it was chosen in spite of that";
  EXPECT_FALSE(placement.is_cut_off_since(2, 4, 6));
  for (const NodeId holder : {2, 4}) placement.report_cut_off(holder, 5);
  EXPECT_FALSE(placement.is_cut_off_since(0, 4, 6));
}

TEST(PlacementTest, FailedNodesAreUsedOnlyIfNoOtherIsLeft) {
  Placement placement = on_three_machines();
  for (const NodeId node : {3, 2, 4}) placement.report_failure(node, node);
  for (int chunk = 0; chunk < 4; ++chunk) EXPECT_EQ(placement.next_partner(0, 10), 5);
  placement.report_failure(5, 10);
  EXPECT_EQ(placement.next_partner(0, 11), 2);
}

TEST(PlacementTest, ANodeThatCanOnlySendIsNotClearedBySending) {
  Placement placement = on_three_machines();
  placement.report_failure(2, 0);
  placement.report_copy(2, 4);
  for (int chunk = 0; chunk < 4; ++chunk) EXPECT_GE(placement.next_partner(0, 1), 4U);
}

constexpr uint64_t kBytes = 10 << 20;

TEST(TransfersTest, OneThatIsFarSlowerThanTheOthersIsGivenUpInSecondsAndItsNextTryLater) {
  Transfers transfers;
  const auto slow = transfers.begin(0, 1, kBytes, 0, 0);
  const auto again = transfers.begin(0, 2, kBytes, 1, 0);
  transfers.end(*transfers.begin(2, 3, kBytes, 0, 0), true, 100);
  EXPECT_FALSE(transfers.is_outrun(*slow, kStallMs));
  EXPECT_TRUE(transfers.is_outrun(*slow, kStallMs + 500));
  EXPECT_FALSE(transfers.is_outrun(*again, 2 * kStallMs));
}

TEST(TransfersTest, ThePatienceIsNotAddedToAMultipleOfTheOthersTime) {
  Transfers transfers;
  const auto slow = transfers.begin(0, 1, kBytes, 0, 0);
  transfers.end(*transfers.begin(2, 3, kBytes, 0, 0), true, 1500);
  EXPECT_FALSE(transfers.is_outrun(*slow, kStallMs + 1400));
  EXPECT_TRUE(transfers.is_outrun(*slow, kStallMs + 1600));
}

TEST(TransfersTest, AFailedCopyIsBlamedOnTheEndThatHasTroubleWithOthersToo) {
  Transfers transfers;
  const auto failed = transfers.begin(0, 1, kBytes, 0, 0);
  transfers.end(*failed, false, kStallMs);
  EXPECT_FALSE(transfers.is_sender_at_fault(*failed));
  transfers.begin(0, 2, kBytes, 0, 0);
  EXPECT_TRUE(transfers.is_sender_at_fault(*failed));
  transfers.begin(3, 1, kBytes, 0, 0);
  EXPECT_FALSE(transfers.is_sender_at_fault(*failed));
  transfers.end(*transfers.begin(2, 1, kBytes, 0, 0), true, 100);
  EXPECT_TRUE(transfers.is_sender_at_fault(*failed));
}

TEST(TransfersTest, NoneIsGivenUpWhileAllAreSlowEvenIfAFirstOneWasQuick) {
  Transfers transfers;
  transfers.end(*transfers.begin(kNoNode, 0, kBytes, 0, 0), true, 1);
  std::vector<std::shared_ptr<Transfers::Transfer>> open;
  for (NodeId node = 0; node < 4; ++node) open.push_back(transfers.begin(kNoNode, node, kBytes, 0, 0));
  for (const auto& transfer : open) EXPECT_FALSE(transfers.is_outrun(*transfer, 3'600'000));
}

TEST(TransfersTest, ATargetThatLagsRestsForAFewTimesAsLongAsItTook) {
  Transfers transfers;
  const auto late = transfers.begin(0, 1, kBytes, 0, 0);
  transfers.end(*late, true, 3000);
  EXPECT_EQ(transfers.rest_ms(*late, 3000), 0);
  const auto quick = transfers.begin(0, 2, kBytes, 0, 0);
  transfers.end(*quick, true, 100);
  EXPECT_EQ(transfers.rest_ms(*late, 3000), 12'000);
  EXPECT_EQ(transfers.rest_ms(*quick, 100), 0);
}

TEST(TransfersTest, ALoneOneHasTheTimeThatAThinLinkNeeds) {
  Transfers transfers;
  const auto lone = transfers.begin(0, 1, kBytes, 0, 0);
  EXPECT_FALSE(transfers.is_outrun(*lone, 600'000));
  EXPECT_TRUE(transfers.is_outrun(*lone, 3'600'000));
}

TEST(TransfersTest, LaterChunksGetThePatienceThatASecondTryNeeded) {
  Transfers transfers;
  transfers.end(*transfers.begin(0, 1, kBytes, 1, 0), true, 100);
  EXPECT_EQ(transfers.begin(0, 1, kBytes, 0, 0)->patience_ms, kStallMs);
  transfers.end(*transfers.begin(0, 1, kBytes, 1, 0), true, kStallMs + 1000);
  EXPECT_EQ(transfers.begin(0, 1, kBytes, 0, 0)->patience_ms, 2 * kStallMs);
}

}  // namespace
}  // namespace prefixsort
