#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "base/node_id.h"
#include "log/log.pb.h"

namespace prefixsort {

// How long a follower may answer reads without asking where the log ends. A lost or slow one holds up posts
// for so long, once.
constexpr int64_t kLogLeaseUs = 100'000;

// All that the log's classes know of the world. They run on one thread, or under one lock, and so do these
// callbacks, though never inside the call that was given them.
class LogHost {
 public:
  using Replied = std::function<void(wal::Reply)>;

  virtual ~LogHost() = default;
  // It must count pauses, and run within 3% of the others' rate.
  virtual int64_t now_us() const = 0;
  virtual void after(int64_t wait_us, std::function<void()> work) = 0;
  // Ends within some seconds, if need be with kUnreachable. The request may still arrive after that.
  virtual void call(NodeId node, wal::Request request, Replied done) = 0;
};

// One object's use of a host. Its callbacks are dropped once it is gone.
class LogCalls {
 public:
  explicit LogCalls(LogHost& host) : host_(host) {}
  LogCalls(const LogCalls&) = delete;
  LogCalls& operator=(const LogCalls&) = delete;

  template <typename Work>
  auto while_alive(Work work) const {
    return [alive = std::weak_ptr(alive_), work = std::move(work)]<typename... Args>(Args&&... args) {
      if (!alive.expired()) work(std::forward<Args>(args)...);
    };
  }
  LogHost& host() const { return host_; }
  int64_t now_us() const { return host_.now_us(); }
  void after(int64_t wait_us, auto work) const { host_.after(wait_us, while_alive(std::move(work))); }
  void call(NodeId node, wal::Request request, auto done) const {
    host_.call(node, std::move(request), while_alive(std::move(done)));
  }

 private:
  LogHost& host_;
  std::shared_ptr<void> alive_ = std::make_shared<char>();
};

inline wal::Reply failed_reply(const std::exception& error) {
  wal::Reply reply;
  reply.set_fault(static_cast<uint32_t>(fault_of(error)));
  reply.set_error(error.what());
  return reply;
}

inline bool has_failed(const wal::Reply& reply) { return reply.fault() != 0; }
inline Error error_in(const wal::Reply& reply) { return {static_cast<Fault>(reply.fault()), reply.error()}; }

}  // namespace prefixsort
