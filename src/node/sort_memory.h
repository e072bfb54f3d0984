#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

namespace prefixsort {

// The half of a node's memory that a local sort needs. Whoever locks it has all of it. In between, parts of
// it are lent. Thread-safe.
class SortMemory {
 public:
  SortMemory(uint64_t bytes, unsigned shares) : bytes_(bytes), shares_(shares) {}

  // Waits for the loans to end. No more are made meanwhile.
  void lock() {
    std::unique_lock guard(mutex_);
    ++waiting_;
    freed_.wait(guard, [&] { return !locked_ && lent_bytes_ == 0; });
    --waiting_;
    locked_ = true;
  }
  bool try_lock() {
    const std::lock_guard guard(mutex_);
    return lent_bytes_ == 0 && !std::exchange(locked_, true);
  }
  void unlock() {
    const std::lock_guard guard(mutex_);
    locked_ = false;
    freed_.notify_all();
  }

  // So many bytes, for as long as the result lives. It waits while other loans are in the way and
  // `keeps_waiting` agrees, but never for a sort. Null if it got nothing.
  std::shared_ptr<void> borrow(uint64_t bytes, const std::function<bool()>& keeps_waiting) {
    std::unique_lock guard(mutex_);
    const auto is_wanted = [&] { return locked_ || waiting_ > 0; };
    while (!is_wanted() && lent_bytes_ + bytes > bytes_ && keeps_waiting())
      freed_.wait_for(guard, std::chrono::milliseconds(100));
    if (is_wanted() || lent_bytes_ + bytes > bytes_) return nullptr;
    lent_bytes_ += bytes;
    return {this, [bytes](SortMemory* memory) {
              const std::lock_guard returning(memory->mutex_);
              memory->lent_bytes_ -= bytes;
              memory->freed_.notify_all();
            }};
  }
  // One equal share, if that is free.
  std::shared_ptr<void> borrow() {
    return borrow(bytes_ / shares_, [] { return false; });
  }
  unsigned shares() const { return shares_; }

 private:
  const uint64_t bytes_;
  const unsigned shares_;
  std::mutex mutex_;
  std::condition_variable freed_;
  bool locked_ = false;
  unsigned waiting_ = 0;
  uint64_t lent_bytes_ = 0;
};

}  // namespace prefixsort
