#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <utility>

namespace prefixsort {

// The half of a node's memory that a local sort needs. Whoever locks it has all of it. In between, it is lent
// in equal shares. Thread-safe.
class SortMemory {
 public:
  explicit SortMemory(unsigned shares) : shares_(shares) {}

  // Waits for the loans to end. No more are made meanwhile.
  void lock() {
    std::unique_lock guard(mutex_);
    ++waiting_;
    freed_.wait(guard, [&] { return !locked_ && loans_ == 0; });
    --waiting_;
    locked_ = true;
  }
  bool try_lock() {
    const std::lock_guard guard(mutex_);
    return loans_ == 0 && !std::exchange(locked_, true);
  }
  void unlock() {
    const std::lock_guard guard(mutex_);
    locked_ = false;
    freed_.notify_all();
  }

  // One share, for as long as the result lives. Null if none is free.
  std::shared_ptr<void> borrow() {
    const std::lock_guard guard(mutex_);
    if (locked_ || waiting_ > 0 || loans_ == shares_) return nullptr;
    ++loans_;
    return {this, [](SortMemory* memory) {
              const std::lock_guard returning(memory->mutex_);
              --memory->loans_;
              memory->freed_.notify_all();
            }};
  }
  unsigned shares() const { return shares_; }

 private:
  unsigned shares_;
  std::mutex mutex_;
  std::condition_variable freed_;
  bool locked_ = false;
  unsigned waiting_ = 0;
  unsigned loans_ = 0;
};

}  // namespace prefixsort
