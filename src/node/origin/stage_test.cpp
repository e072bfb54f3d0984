#include "node/origin/stage.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

using Cuts = std::vector<std::tuple<uint64_t, uint64_t, uint64_t>>;

Cuts cuts_of(const InputPieces& pieces) {
  Cuts cuts;
  while (const auto piece = pieces()) cuts.emplace_back(piece->position, piece->begin, piece->end);
  return cuts;
}

TEST(Stage, ReadsExactlyTheSplitsThatItNamesAndFewerTheLargerTheyAre) {
  TestFolder folder;
  const Path root = folder.new_path();
  std::filesystem::create_directory(root);
  for (const size_t bytes : {0, 1, 700, 90'000, 400'000})
    std::ofstream(root / std::to_string(bytes)) << std::string(bytes, '\n');
  const Listing files({(root / "*").string()}, {root}, root.parent_path());
  const std::vector<uint32_t> shares = {0, 1, 2, 3, 5, 6, 7, 8, 9, 10, 11};
  pb::SortSplits command;
  *command.mutable_splits() = to_id_set({shares.begin(), shares.end()});
  for (const auto [step, split_bytes, count] :
       std::vector<std::array<uint64_t, 3>>{{0, 1'000'000'000'000, 11},
                                            {1, 1000, 11},
                                            {1, 1'000'000'000'000, 1},
                                            {1, 3'400'000'000, 5},
                                            {2, 3'400'000'000, 4}}) {
    command.set_stage_splits(step);
    Task task(1, 1);
    Stage stage(command, task, split_bytes * shares.size(), 1);
    const Cuts cuts = cuts_of(stage.pieces(files, shares, 12));
    const Ids taken = to_ids(stage.splits());
    EXPECT_EQ(taken.size(), count);
    EXPECT_EQ(task.has_sequel, count < shares.size());
    EXPECT_EQ(cuts, cuts_of(files.shares({taken.begin(), taken.end()}, 12)));
  }
}

TEST(Stage, CountsTheTextOfCompressedInput) {
  pb::SortSplits command;
  *command.mutable_splits() = to_id_set({0, 1, 2, 3});
  command.set_stage_splits(1);
  Task task(1, 1);
  Stage stage(command, task, 4'000'000'000, 1);
  EXPECT_EQ(stage.expected_bytes(), 4'000'000'000);
  stage.note_expansion(12);
  EXPECT_EQ(stage.expected_bytes(), 1'000'000'000);
  EXPECT_TRUE(stage.has_split(0));
  EXPECT_FALSE(stage.has_split(1));
}

}  // namespace
}  // namespace prefixsort
