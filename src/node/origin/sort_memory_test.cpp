#include "node/origin/sort_memory.h"

#include <gtest/gtest.h>

#include <future>

#include "base/slots.h"
#include "base/workers.h"

namespace prefixsort {
namespace {

void give_up() { fail(Fault::kCancelled, "it would have to wait"); }

template <typename Work>
auto on_another_thread(Work work) {
  return std::async(std::launch::async, work).get();
}

TEST(SortMemory, AListWaitsForNeitherALoanNorASort) {
  SortMemory memory(100, 2);
  const auto gets_all = [&] { return memory.take_any(give_up).is_whole; };
  EXPECT_TRUE(on_another_thread(gets_all));
  SortMemory::Token held = memory.borrow();
  EXPECT_FALSE(on_another_thread(gets_all));
  held.reset();
  held = memory.take(give_up);
  EXPECT_FALSE(on_another_thread(gets_all));
}

TEST(SortMemory, TheRoomBesideTheSortIsForOneAtATime) {
  SortMemory memory(100, 2);
  const SortMemory::Token loan = memory.borrow();
  const SortMemory::Room room = memory.take_any(give_up);
  EXPECT_THROW(on_another_thread([&] { memory.take_any(give_up); }), Error);
}

TEST(SortMemory, ASortThatWaitsCanBeCalledOffAndThenHoldsUpNoLoan) {
  SortMemory memory(100, 2);
  const SortMemory::Token loan = memory.borrow();
  EXPECT_THROW(on_another_thread([&] { memory.take(give_up); }), Error);
  EXPECT_NE(memory.borrow(), nullptr);
}

TEST(WaitOrderDeathTest, AServingThreadMayNotWaitForLoans) {
  const auto serve = [] {
    SortMemory memory(100, 2);
    std::promise<void> done;
    Workers serving(1, 0, Rank::kServing);
    serving.post([&] {
      memory.take(give_up);
      done.set_value();
    });
    done.get_future().wait();
  };
  EXPECT_DEATH(serve(), "waits only for ranks after");
}

TEST(WaitOrderDeathTest, LocksAreTakenInOneOrder) {
  Slots first(1, Rank::kMergeTurn);
  Slots second(1, Rank::kLongKeyTurn);
  auto held = first.take(give_up);
  held = second.take(give_up);
  EXPECT_DEATH(first.take(give_up), "waits only for ranks after");
}

}  // namespace
}  // namespace prefixsort
