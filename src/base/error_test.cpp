#include "base/error.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace prefixsort {
namespace {

void fail_with_stuck_log() {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_NONBLOCK), 0);
  while (::write(ends[1], "\n", 1) > 0) {
  }
  ::fcntl(ends[1], F_SETFL, 0);
  ::dup2(ends[1], STDERR_FILENO);
  ::alarm(60);
  invariant(false, "this fails");
}

TEST(Invariant, EndsTheProcessThoughItsLogIsStuck) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fail_with_stuck_log(), testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace prefixsort
