#include <gtest/gtest.h>

#include <future>

#include "base/workers.h"

namespace prefixsort {
namespace {

TEST(Workers, WorkThatWaitsGivesItsPlaceToOtherWork) {
  std::promise<void> second_ran;
  std::promise<std::future_status> first_saw;
  Workers pool(1);
  pool.post([&] {
    const Workers::Waiting waiting;
    first_saw.set_value(second_ran.get_future().wait_for(std::chrono::seconds(20)));
  });
  pool.post([&] { second_ran.set_value(); });
  EXPECT_EQ(first_saw.get_future().get(), std::future_status::ready);
}

}  // namespace
}  // namespace prefixsort
