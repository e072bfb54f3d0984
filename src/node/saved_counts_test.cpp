#include "node/saved_counts.h"

#include <gtest/gtest.h>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

pb::Counts sent(uint64_t incarnation, uint64_t bytes) {
  pb::Counts counts;
  counts.mutable_own()->set_incarnation(incarnation);
  counts.mutable_own()->add_sent(bytes);
  return counts;
}

TEST(SavedCounts, EachLifeKeepsItsLatestWholeCounts) {
  const TestFolder folder;
  for (const uint64_t life : {1, 2}) {
    SavedCounts saved(folder.path());
    for (const uint64_t bytes : {100, 200, 300}) saved.save(0xab, sent(life, bytes));
  }
  File::open_for_writing(folder.path() / "2").write_at(12, "torn");
  const SavedCounts::Lives lives = SavedCounts(folder.path()).earlier(0xab);
  ASSERT_EQ(lives.size(), 2U);
  EXPECT_EQ(lives.at(1).own().sent(0), 300U);
  EXPECT_EQ(lives.at(2).own().sent(0), 200U);
}

TEST(SavedCounts, OldJobsGo) {
  const TestFolder folder;
  SavedCounts saved(folder.path());
  for (uint64_t job = 1; job <= 150; ++job)
    saved.save(job, sent(1, 100), [](uint64_t one) { return one == 1; });
  EXPECT_EQ(SavedCounts(folder.path()).earlier(1).size(), 1U);
  EXPECT_LT(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 140);
  EXPECT_EQ(SavedCounts(folder.path()).earlier(150).size(), 1U);
}

}  // namespace
}  // namespace prefixsort
