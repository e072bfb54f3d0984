#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/wait_order.h"

namespace prefixsort {

// Lets only so many threads do something at once. Thread-safe.
class Slots {
 public:
  Slots(unsigned count, Rank rank) : count_(count), free_(count), rank_(rank) {}

  // One slot, for as long as the result lives. `check` is called while waiting, and may throw to stop.
  std::shared_ptr<void> take(const std::function<void()>& check) {
    Holding::before_wait(rank_);
    std::unique_lock lock(mutex_);
    while (free_ == 0) {
      ++seekers_;
      freed_.wait_for(lock, std::chrono::milliseconds(100), [&] { return free_ > 0; });
      --seekers_;
      if (free_ == 0) check();
    }
    --free_;
    return {new Holding(rank_), [this](const Holding* holding) {
              delete holding;
              const std::lock_guard returning(mutex_);
              ++free_;
              freed_.notify_one();
              returned_.notify_all();
            }};
  }

  // Waits until fewer than so many are in use or wanted. Returns false if that takes too long.
  bool await_fewer_than(unsigned count, std::chrono::milliseconds limit) {
    std::unique_lock lock(mutex_);
    return returned_.wait_for(lock, limit, [&] { return count_ - free_ + seekers_ < count; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  std::condition_variable returned_;  // the same, for those who take none
  const unsigned count_;
  unsigned free_;
  unsigned seekers_ = 0;
  const Rank rank_;
};

}  // namespace prefixsort
