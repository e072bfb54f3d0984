#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>

namespace prefixsort {

// How many workspaces of each type the process may have. A node sets it from its memory.
inline std::atomic<size_t> most_workspaces = SIZE_MAX;

// Borrows one of the process's workspaces of a type, such as a codec's tables, and waits if all are in use.
// A node has many more threads than cores, so one for each thread would mostly lie idle. Hold it only while
// computing, and never two of one type.
template <typename Workspace>
class Borrowed {
 public:
  // The one that this thread had last may still be in its core's cache, and is had without the lock.
  Borrowed() {
    thread_local Slot* last = nullptr;
    if (last == nullptr || !last->try_take()) last = &take_any();
    slot_ = last;
  }
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  ~Borrowed() {
    slot_->is_taken = false;
    if (pool_.seekers == 0) return;
    const std::lock_guard lock(pool_.mutex);
    pool_.freed.notify_one();
  }

  Workspace& operator*() { return slot_->workspace; }
  Workspace* operator->() { return &slot_->workspace; }

 private:
  struct alignas(64) Slot {
    bool try_take() { return !is_taken.exchange(true); }

    std::atomic<bool> is_taken = false;
    Workspace workspace;
  };
  struct Pool {
    std::mutex mutex;
    std::condition_variable freed;
    std::list<Slot> slots;
    std::atomic<size_t> seekers = 0;
  };

  Slot& take_any() {
    std::unique_lock lock(pool_.mutex);
    auto found = pool_.slots.end();
    ++pool_.seekers;
    pool_.freed.wait(lock, [&] {
      found = std::ranges::find_if(pool_.slots, &Slot::try_take);
      return found != pool_.slots.end() || pool_.slots.size() < most_workspaces;
    });
    --pool_.seekers;
    if (found != pool_.slots.end()) return *found;
    pool_.slots.emplace_back().is_taken = true;
    return pool_.slots.back();
  }

  static Pool& shared_pool() {
    static Pool* const pool = new Pool;  // threads may outlive the statics
    return *pool;
  }

  Pool& pool_ = shared_pool();
  Slot* slot_ = nullptr;
};

}  // namespace prefixsort
