#include "node/origin/stage.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/clock.h"
#include "base/test_folder.h"

namespace prefixsort {
namespace {

using Cuts = std::vector<std::tuple<uint64_t, uint64_t, uint64_t>>;

Cuts cuts_of(const InputPieces& pieces) {
  Cuts cuts;
  while (const auto piece = pieces()) cuts.emplace_back(piece->position, piece->begin, piece->end);
  return cuts;
}

TEST(Stage, ReadsExactlyTheSplitsThatItNamesAndFewerTheSlowerItIs) {
  TestFolder folder;
  const Path root = folder.new_path();
  std::filesystem::create_directory(root);
  for (const size_t bytes : {0, 1, 700, 90'000, 400'000})
    std::ofstream(root / std::to_string(bytes)) << std::string(bytes, '\n');
  const Listing files({(root / "*").string()}, {root}, root.parent_path());
  const std::vector<uint32_t> shares = {0, 1, 2, 3, 5, 6, 7, 8, 9, 10, 11};
  pb::SortSplits command;
  *command.mutable_splits() = to_id_set({shares.begin(), shares.end()});
  for (const auto [step, split_bytes, read_ms, count] :
       std::vector<std::array<uint64_t, 4>>{{0, 1'000'000'000'000, 0, 11},
                                            {1, 1000, 0, 11},
                                            {1, 1'000'000'000'000, 0, 1},
                                            {1, 2'200'000'000, 0, 5},
                                            {2, 2'200'000'000, 0, 4},
                                            {3, 1000, 60'000, 3}}) {
    command.set_stage_splits(step);
    Task task(1, 1);
    task.began_ms = steady_ms() - static_cast<int64_t>(read_ms);
    Stage stage(command, task, split_bytes * shares.size(), 1);
    const Cuts cuts = cuts_of(stage.pieces(files, shares, 12));
    const Ids taken = to_ids(stage.splits());
    EXPECT_EQ(taken.size(), count);
    EXPECT_EQ(task.has_sequel, count < shares.size());
    EXPECT_EQ(cuts, cuts_of(files.shares({taken.begin(), taken.end()}, 12)));
  }
}

}  // namespace
}  // namespace prefixsort
