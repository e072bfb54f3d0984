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
    while (!freed_.wait_for(lock, std::chrono::milliseconds(100), [&] { return free_ > 0; })) check();
    --free_;
    return {new Holding(rank_), [this](const Holding* holding) {
              delete holding;
              const std::lock_guard returning(mutex_);
              ++free_;
              freed_.notify_one();
            }};
  }

  unsigned in_use() {
    const std::lock_guard lock(mutex_);
    return count_ - free_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  const unsigned count_;
  unsigned free_;
  const Rank rank_;
};

}  // namespace prefixsort
