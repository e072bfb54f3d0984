#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "base/wait_order.h"

namespace prefixsort {

// The half of a node's memory that a local sort needs, and a smaller room beside it. Between sorts, parts of
// the half are lent. Whatever a call gives is held for as long as its result lives. `check` is called while
// waiting, and may throw to stop. Thread-safe.
class SortMemory {
 public:
  using Token = std::shared_ptr<void>;
  using Check = std::function<void()>;
  struct Room {
    Token token;
    bool is_whole = false;
  };

  SortMemory(uint64_t bytes, unsigned shares) : bytes_(bytes), shares_(shares) {}

  // All of it. Waits for the loans to end, and no more are made meanwhile.
  Token take(const Check& check) {
    Holding::before_wait(Rank::kLoan);
    std::unique_lock guard(mutex_);
    ++waiting_;
    const Token stops_waiting(nullptr, [this](void*) { --waiting_; });
    while (!freed_.wait_for(guard, kCheckPeriod, [&] { return is_free(); })) check();
    return hold(taken_);
  }
  // The same, or null at once.
  Token try_take() {
    const std::lock_guard guard(mutex_);
    return is_free() ? hold(taken_) : nullptr;
  }
  // All of it if that is free, or else the room beside it. It waits for neither a sort nor a loan.
  Room take_any(const Check& check) {
    Holding::before_wait(Rank::kSortMemory);
    std::unique_lock guard(mutex_);
    while (!freed_.wait_for(guard, kCheckPeriod, [&] { return is_free() || !side_taken_; })) check();
    return is_free() ? Room{hold(taken_), true} : Room{hold(side_taken_), false};
  }

  // So many bytes. It waits while other loans are in the way and `keeps_waiting` agrees, but never for a
  // sort. Null if it got nothing.
  Token borrow(uint64_t bytes, const std::function<bool()>& keeps_waiting) {
    Holding::before_wait(Rank::kLoan);
    std::unique_lock guard(mutex_);
    while (!is_wanted() && lent_bytes_ + bytes > bytes_ && keeps_waiting())
      freed_.wait_for(guard, kCheckPeriod);
    return lend(bytes);
  }
  // One equal share, if that is free.
  Token borrow() {
    const std::lock_guard guard(mutex_);
    return lend(bytes_ / shares_);
  }
  unsigned shares() const { return shares_; }

 private:
  static constexpr std::chrono::milliseconds kCheckPeriod{100};

  bool is_free() const { return !taken_ && lent_bytes_ == 0; }
  bool is_wanted() const { return taken_ || waiting_ > 0; }
  Token hold(bool& taken) {
    taken = true;
    return token(Rank::kSortMemory, [&taken] { taken = false; });
  }
  Token lend(uint64_t bytes) {
    if (is_wanted() || lent_bytes_ + bytes > bytes_) return nullptr;
    lent_bytes_ += bytes;
    return token(Rank::kLoan, [this, bytes] { lent_bytes_ -= bytes; });
  }
  Token token(Rank rank, std::function<void()> give_back) {
    return {new Holding(rank), [this, give_back = std::move(give_back)](const Holding* holding) {
              delete holding;
              const std::lock_guard returning(mutex_);
              give_back();
              freed_.notify_all();
            }};
  }

  const uint64_t bytes_;
  const unsigned shares_;
  std::mutex mutex_;
  std::condition_variable freed_;
  bool taken_ = false;
  bool side_taken_ = false;
  unsigned waiting_ = 0;
  uint64_t lent_bytes_ = 0;
};

}  // namespace prefixsort
