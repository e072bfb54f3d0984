#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"

namespace prefixsort {

// Lets threads that finish at about the same time share one costly step, such as a sync or a call. The first
// to join a group waits a little for the others that are expected, and then takes the step for all.
template <typename Key, typename Item>
class GroupCommit {
 public:
  GroupCommit(uint64_t most_bytes, std::chrono::milliseconds most_wait)
      : most_bytes_(most_bytes), most_wait_(most_wait) {}

  // While one exists that has not joined, its key's group waits for it.
  class Ticket {
   public:
    Ticket(GroupCommit& groups, Key key) : groups_(groups), key_(std::move(key)) {
      const std::lock_guard lock(groups_.mutex_);
      ++groups_.queues_[key_].expected;
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { give_up(); }

    void give_up() {
      const std::lock_guard lock(groups_.mutex_);
      if (std::exchange(is_expected_, false)) groups_.stop_expecting(key_);
    }

    // Returns once some member's `commit` has taken the item, and throws what that throws.
    void join(Item& item, uint64_t bytes, const std::function<void(std::span<Item* const>)>& commit) {
      std::unique_lock lock(groups_.mutex_);
      invariant(std::exchange(is_expected_, false), "a ticket is used once");
      const std::shared_ptr<Group> group = groups_.group_with_room(key_, bytes);
      group->items.push_back(&item);
      groups_.stop_expecting(key_);
      const std::shared_future<void> done = group->done;
      const bool leads = group->items.size() == 1;
      if (leads) {
        group->closing.wait_for(lock, groups_.most_wait_, [&] { return group->is_closed; });
        group->is_closed = true;
      }
      lock.unlock();
      if (leads) group->step([&] { commit(group->items); });
      done.get();
    }

   private:
    GroupCommit& groups_;
    const Key key_;
    bool is_expected_ = true;
  };

 private:
  struct Group {
    void close() {
      is_closed = true;
      closing.notify_one();
    }

    std::vector<Item*> items;
    uint64_t bytes = 0;
    bool is_closed = false;
    std::condition_variable closing;
    std::packaged_task<void(const std::function<void()>&)> step{[](const auto& work) { work(); }};
    std::shared_future<void> done = step.get_future();
  };
  struct Queue {
    size_t expected = 0;
    std::shared_ptr<Group> last;
  };

  std::shared_ptr<Group> group_with_room(const Key& key, uint64_t bytes) {
    std::shared_ptr<Group>& last = queues_.at(key).last;
    if (last && last->bytes + bytes > most_bytes_) last->close();
    if (!last || last->is_closed) last = std::make_shared<Group>();
    last->bytes += bytes;
    return last;
  }

  void stop_expecting(const Key& key) {
    Queue& queue = queues_.at(key);
    if (--queue.expected > 0) return;
    if (queue.last) queue.last->close();
    queues_.erase(key);
  }

  const uint64_t most_bytes_;
  const std::chrono::milliseconds most_wait_;
  std::mutex mutex_;
  std::map<Key, Queue> queues_;
};

}  // namespace prefixsort
