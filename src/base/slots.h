#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

namespace prefixsort {

// Lets only so many threads do something at once. Thread-safe.
class Slots {
 public:
  explicit Slots(unsigned count) : free_(count) {}

  // One slot, for as long as the result lives. `check` is called while waiting, and may throw to stop.
  std::shared_ptr<void> take(const std::function<void()>& check) {
    std::unique_lock lock(mutex_);
    while (!freed_.wait_for(lock, std::chrono::milliseconds(100), [&] { return free_ > 0; })) check();
    --free_;
    return {this, [](Slots* slots) {
              const std::lock_guard returning(slots->mutex_);
              ++slots->free_;
              slots->freed_.notify_one();
            }};
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  unsigned free_;
};

}  // namespace prefixsort
