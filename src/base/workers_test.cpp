#include <gtest/gtest.h>

#include <array>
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

TEST(Workers, OneGroupLeavesAThreadForOtherWork) {
  std::promise<void> other_ran;
  const std::shared_future<void> other = other_ran.get_future();
  std::array<std::promise<std::future_status>, 3> saw;
  Workers pool(2);
  for (auto& one : saw) {
    pool.post([&] { one.set_value(other.wait_for(std::chrono::seconds(20))); }, Workers::Urgency::kUrgent,
              "hung");
  }
  pool.post([&] { other_ran.set_value(); }, Workers::Urgency::kOrdinary, "sound");
  for (auto& one : saw) EXPECT_EQ(one.get_future().get(), std::future_status::ready);
}

}  // namespace
}  // namespace prefixsort
