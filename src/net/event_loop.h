#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <mutex>
#include <vector>

namespace prefixsort {

// An io_context for one thread, to which others post through a queue of its own. Asio's `post` wakes the
// thread while it holds the lock which that thread needs next. On a busy core the poster loses the core at
// just that moment, and all traffic stands still until it has it again. See journal/serving.md.
class EventLoop : public boost::asio::io_context {
 public:
  EventLoop();

  // Thread-safe. Tasks run in the order of posting.
  void submit(std::function<void()> task);
  // On the loop's thread. Lets `run` return once there is no other work; other threads' later tasks never
  // run.
  void close();

 private:
  void await_tasks();
  void take_tasks();

  boost::asio::posix::stream_descriptor wake_;  // an eventfd
  uint64_t wake_count_ = 0;
  bool closed_ = false;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace prefixsort
