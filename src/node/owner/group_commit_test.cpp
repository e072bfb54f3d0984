#include "node/owner/group_commit.h"

#include <gtest/gtest.h>

#include <deque>
#include <thread>

namespace prefixsort {
namespace {

using Groups = GroupCommit<int, int>;
constexpr std::chrono::hours kForEver(1);

// Returns the size of each item's group, or -1 if its step has thrown.
std::vector<int> join_all(Groups& groups, size_t items, bool fails) {
  std::deque<Groups::Ticket> tickets;
  while (tickets.size() <= items) tickets.emplace_back(groups, 1);
  const Groups::Ticket of_another_key(groups, 2);
  std::vector<int> sizes(items);
  std::vector<std::jthread> threads(items);
  for (size_t at = 0; at < items; ++at) {
    threads[at] = std::jthread([&, at] {
      try {
        tickets[at].join(sizes[at], 10, [&](std::span<int* const> group) {
          if (fails) fail(Fault::kDisk, "full");
          for (int* size : group) *size = static_cast<int>(group.size());
        });
      } catch (const Error&) {
        sizes[at] = -1;
      }
    });
  }
  tickets.back().give_up();
  threads.clear();
  return sizes;
}

TEST(GroupCommit, AllThatAreExpectedShareAStepAndItsFailure) {
  Groups groups(1000, kForEver);
  EXPECT_EQ(join_all(groups, 12, false), std::vector(12, 12));
  EXPECT_EQ(join_all(groups, 12, true), std::vector(12, -1));
}

TEST(GroupCommit, AFullGroupGoesAtOnce) {
  Groups groups(40, kForEver);
  EXPECT_EQ(join_all(groups, 12, false), std::vector(12, 4));
}

TEST(GroupCommit, OneThatNeverComesIsNotWaitedForLong) {
  Groups groups(1000, std::chrono::milliseconds(1));
  const Groups::Ticket stuck(groups, 1);
  EXPECT_EQ(join_all(groups, 1, false), std::vector{1});
}

}  // namespace
}  // namespace prefixsort
