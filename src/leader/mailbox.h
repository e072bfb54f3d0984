#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace prefixsort {

// The way into the leader's one thread. Network callbacks hold it by shared pointer, so they may outlive
// the leader: what they post then is dropped.
class Mailbox {
 public:
  using Event = std::function<void()>;

  void post(Event event) {
    post_quietly(std::move(event));
    posted_.notify_one();
  }

  // For what can wait until the next tick.
  void post_quietly(Event event) {
    const std::lock_guard lock(mutex_);
    if (!closed_) events_.push_back(std::move(event));
  }

  void wait(std::chrono::milliseconds limit) {
    std::unique_lock lock(mutex_);
    posted_.wait_for(lock, limit, [&] { return !events_.empty(); });
  }

  bool empty() {
    const std::lock_guard lock(mutex_);
    return events_.empty();
  }

  std::vector<Event> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(events_, {});
  }

  void close() {
    std::vector<Event> dropped;
    const std::lock_guard lock(mutex_);
    closed_ = true;
    dropped.swap(events_);
  }

 private:
  std::mutex mutex_;
  std::condition_variable posted_;
  std::vector<Event> events_;
  bool closed_ = false;
};

// For an owner of callbacks that may end before they are called. They then do nothing.
class Scope {
 public:
  template <typename Callback>
  auto bind(Callback callback) const {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](const auto&... arguments) {
      if (!alive.expired()) callback(arguments...);
    };
  }
  void end() { alive_.reset(); }

 private:
  std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace prefixsort
