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

TEST(Workers, UrgentWorkStartsFirstAndInItsOwnOrder) {
  std::promise<void> started;
  std::promise<void> all_posted;
  std::promise<void> ended;
  std::string order;
  Workers pool(1);
  pool.post([&] {
    started.set_value();
    all_posted.get_future().wait();
  });
  started.get_future().wait();
  for (const char name : std::string_view("aBcD")) {
    pool.post([&order, name] { order += name; },
              name < 'a' ? Workers::Urgency::kUrgent : Workers::Urgency::kOrdinary);
  }
  pool.post([&] { ended.set_value(); });
  all_posted.set_value();
  ended.get_future().wait();
  EXPECT_EQ(order, "BDac");
}

}  // namespace
}  // namespace prefixsort
