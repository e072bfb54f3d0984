#include "protocol/call_window.h"

#include <vector>

#include "base/clock.h"

namespace prefixsort {
namespace {

// About what a small switch queues for one port.
constexpr double kQueueBytes = 400 << 10;
// Small replies say little about the next ones, which may be full packets.
constexpr double kLeastReplyBytes = 20 << 10;
// A longer path holds more: this much at 100 Mbit/s.
constexpr double kPathBytesPerMs = 12'000;
// A call that has been open for this long is at a stuck node, and no burden to the link.
constexpr int64_t kLapseMs = 600;

void follow(double& mean, double sample) { mean += (sample - mean) / 32; }

}  // namespace

// A call that waits at a busy origin is no burden to the link either, so the window widens by the share of
// their time that calls spend there.
size_t CallWindow::width() const {
  const double path_bytes = kQueueBytes + (kPathBytesPerMs * static_cast<double>(round_trip_ms_));
  const double on_the_way = path_bytes / std::max(reply_bytes_, kLeastReplyBytes);
  const double travelling_share = std::clamp((took_ms_ - held_ms_ + 1) / (took_ms_ + 1), 1.0 / 16, 1.0);
  return std::clamp<size_t>(static_cast<size_t>(on_the_way / travelling_share), 4, most_calls_);
}

void CallWindow::note_held(int64_t held_ms) {
  const std::lock_guard lock(mutex_);
  follow(held_ms_, static_cast<double>(std::min(held_ms, kLapseMs)));
}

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
    while (!waiting_.empty() && open_.size() < width()) {
      Call call = std::move(waiting_.extract(waiting_.begin()).mapped());
      if (call.wanted.expired()) continue;
      starting.push_back(std::move(call));
      open_.insert(now_ms);
    }
  }
  for (Call& call : starting) {
    network_.call(call.peer, std::move(call.request), call.options,
                  [this, now_ms, done = std::move(call.done)](Reply reply) {
                    finish(now_ms, reply);
                    done(std::move(reply));
                  });
  }
}

void CallWindow::finish(int64_t started_ms, const Reply& reply) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = open_.find(started_ms); found != open_.end()) open_.erase(found);
    const int64_t took_ms = steady_ms() - started_ms;
    if (!reply.error) {
      if (round_trip_ms_ < 0 || took_ms < round_trip_ms_) round_trip_ms_ = took_ms;
      follow(reply_bytes_, static_cast<double>(reply.body.size()));
      follow(took_ms_, static_cast<double>(std::min(took_ms, kLapseMs)));
    }
  }
  pump();
}

}  // namespace prefixsort
