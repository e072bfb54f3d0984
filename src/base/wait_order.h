#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <source_location>

#include "base/error.h"

namespace prefixsort {

// What a node's threads hold while they wait. A thread may wait only for a rank that comes after all that it
// holds, on its own node or another. So waits form no cycle, whichever jobs run at once.
enum class Rank : uint8_t {
  kLoan,        // of the sort's memory; an update keeps one while it waits for its slices
  kServing,     // the threads that serve slices
  kRemovals,    // the turn to fetch a job's removals
  kSortMemory,  // all of it, or the room beside it
  kMergeTurn,
  kLongKeyTurn,
  kSyncing,  // the threads that store uploads
  kFiles,    // and those that read and write their pages
};

// Notes that this thread holds something of a rank. It must not outlive the thread.
class Holding {
 public:
  explicit Holding(Rank rank) : count_(held().at(static_cast<size_t>(rank))) { ++count_; }
  Holding(const Holding&) = delete;
  Holding& operator=(const Holding&) = delete;
  ~Holding() { --count_; }

  // Call it wherever a wait is possible, so that a wrong order shows without the race that would hang.
  static void before_wait(Rank rank, std::source_location where = std::source_location::current()) {
    for (auto later = static_cast<size_t>(rank); later < held().size(); ++later)
      invariant(held().at(later) == 0, "a thread waits only for ranks after those that it holds", where);
  }

 private:
  using Counts = std::array<std::atomic<unsigned>, static_cast<size_t>(Rank::kFiles) + 1>;
  static Counts& held() {
    thread_local Counts counts{};
    return counts;
  }

  std::atomic<unsigned>& count_;
};

}  // namespace prefixsort
