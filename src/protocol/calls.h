#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "protocol/rpc.h"

namespace prefixsort {

// Several calls in flight, whose replies one thread takes as they come. Replies that arrive after it is
// destroyed are dropped.
class Calls {
 public:
  struct Finished {
    size_t tag = 0;
    Reply reply;
  };

  // `check` is called while waiting, and may throw to stop.
  Calls(Network& network, std::function<void()> check) : network_(network), check_(std::move(check)) {}

  // It sees the replies to later calls, on the network's thread, even after this is destroyed.
  void on_each_reply(std::function<void(const Reply&)> observe) { inbox_->observe = std::move(observe); }
  void start(size_t tag, NodeId peer, const pb::Request& request, CallOptions options);
  size_t in_flight() const { return in_flight_; }
  Finished next();
  // As `next`, but gives up after the time, and needs no call in flight.
  std::optional<Finished> next_within(int64_t wait_ms);
  // As `next`, but throws the reply's error.
  Finished next_success();

 private:
  struct Inbox {
    std::mutex mutex;
    std::condition_variable arrived;
    std::deque<Finished> replies;
    std::function<void(const Reply&)> observe;
  };

  Network& network_;
  std::function<void()> check_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  size_t in_flight_ = 0;
};

}  // namespace prefixsort
