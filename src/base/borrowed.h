#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

namespace prefixsort {

// How many workspaces of each type the process may have. A node sets it from its memory.
inline std::atomic<size_t> most_workspaces = SIZE_MAX;

// Borrows one of the process's workspaces of a type, such as a codec's tables, and waits if all are in use.
// A node has many more threads than cores, so one for each thread would mostly lie idle. Hold it only while
// computing, and never two of one type.
template <typename Workspace>
class Borrowed {
 public:
  Borrowed() {
    std::unique_lock lock(pool_.mutex);
    pool_.freed.wait(lock, [&] { return !pool_.idle.empty() || pool_.made < most_workspaces; });
    if (pool_.idle.empty()) {
      pool_.idle.emplace_back();
      ++pool_.made;
    }
    // The one that this thread had last may still be in its core's cache.
    const auto own = std::ranges::find(pool_.idle, std::this_thread::get_id(), &Slot::user);
    held_.splice(held_.end(), pool_.idle, own != pool_.idle.end() ? own : pool_.idle.begin());
    held_.front().user = std::this_thread::get_id();
  }
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  ~Borrowed() {
    const std::lock_guard lock(pool_.mutex);
    pool_.idle.splice(pool_.idle.begin(), held_);
    pool_.freed.notify_one();
  }

  Workspace& operator*() { return held_.front().workspace; }
  Workspace* operator->() { return &held_.front().workspace; }

 private:
  struct Slot {
    Workspace workspace;
    std::thread::id user;
  };
  struct Pool {
    std::mutex mutex;
    std::condition_variable freed;
    std::list<Slot> idle;
    size_t made = 0;
  };
  static Pool& shared_pool() {
    static Pool* const pool = new Pool;  // threads may outlive the statics
    return *pool;
  }

  Pool& pool_ = shared_pool();
  std::list<Slot> held_;
};

}  // namespace prefixsort
