#include "protocol/call_window.h"

#include <vector>

#include "base/clock.h"

namespace prefixsort {
namespace {

// With packets of some 25 KB, this is about what a small switch queues for one port.
constexpr int64_t kLeastCalls = 20;
// A call that has been open for this long is at a stuck node, and no burden to the link.
constexpr int64_t kLapseMs = 600;

}  // namespace

void CallWindow::start(uint64_t rank, Call call) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.emplace(rank, std::move(call));
  }
  pump();
}

void CallWindow::pump() {
  const int64_t now_ms = steady_ms();
  std::vector<Call> starting;
  {
    const std::lock_guard lock(mutex_);
    open_.erase(open_.begin(), open_.lower_bound(now_ms - kLapseMs));
    // A longer path holds more: at 100 Mbit/s, a packet for every two milliseconds.
    while (!waiting_.empty() && std::ssize(open_) < kLeastCalls + (round_trip_ms_ / 2)) {
      Call call = std::move(waiting_.extract(waiting_.begin()).mapped());
      if (call.wanted.expired()) continue;
      starting.push_back(std::move(call));
      open_.insert(now_ms);
    }
  }
  for (Call& call : starting) {
    network_.call(call.peer, std::move(call.request), call.options,
                  [this, now_ms, done = std::move(call.done)](Reply reply) {
                    finish(now_ms, !reply.error);
                    done(std::move(reply));
                  });
  }
}

void CallWindow::finish(int64_t started_ms, bool answered) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = open_.find(started_ms); found != open_.end()) open_.erase(found);
    const int64_t took_ms = steady_ms() - started_ms;
    if (answered && (round_trip_ms_ < 0 || took_ms < round_trip_ms_)) round_trip_ms_ = took_ms;
  }
  pump();
}

}  // namespace prefixsort
