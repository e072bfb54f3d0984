#include "base/borrowed.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace prefixsort {
namespace {

struct Counted {
  Counted() { ++made; }
  static inline std::atomic<int> made = 0;
  int users = 0;
};

TEST(Borrowed, ManyThreadsShareAFewWorkspacesOneAtATime) {
  most_workspaces = 2;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (int turn = 0; turn < 200; ++turn) {
        Borrowed<Counted> space;
        EXPECT_EQ(++space->users, 1);
        std::this_thread::yield();
        --space->users;
      }
    });
  }
  threads.clear();
  most_workspaces = SIZE_MAX;
  EXPECT_LE(Counted::made, 2);
}

}  // namespace
}  // namespace prefixsort
