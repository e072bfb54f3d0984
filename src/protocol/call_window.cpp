#include "protocol/call_window.h"

#include <vector>

#include "base/clock.h"

namespace prefixsort {
namespace {

// About what a small switch queues for one port.
constexpr double kQueueBytes = 300 << 10;
// A thinner link has a shorter queue. Its window is what it carries in this time, or a few packets.
constexpr double kQueueMs = 50;
constexpr double kLeastQueueBytes = 80 << 10;
constexpr double kFirstGuessBytes = 24 << 10;
// A call that has been open for this long is at a stuck node, and no burden to the link.
constexpr int64_t kLapseMs = 600;

void follow(double& mean, double sample) { mean += (sample - mean) / 32; }

}  // namespace

// A call that waits at a busy origin is no burden to the link either, so the window widens by the share of
// their time that calls spend there.
bool CallWindow::has_room() const {
  constexpr size_t kLeastCalls = 4;
  if (open_.size() < kLeastCalls) return true;
  const double rate = peak_bytes_per_ms_;
  const double path_bytes = std::clamp(rate * kQueueMs, kLeastQueueBytes, kQueueBytes) +
                            (rate * static_cast<double>(round_trip_ms_));
  const double travelling_share = std::clamp((took_ms_ - held_ms_ + 1) / (took_ms_ + 1), 1.0 / 16, 1.0);
  return open_.size() < most_calls_ && open_bytes_ * travelling_share < path_bytes;
}

double& CallWindow::reply_bytes(int kind) {
  return reply_bytes_.try_emplace(kind, kFirstGuessBytes).first->second;
}

void CallWindow::note_held(int64_t held_ms) {
  const std::lock_guard lock(mutex_);
  follow(held_ms_, static_cast<double>(std::min(held_ms, kLapseMs)));
}

void CallWindow::start(Turn turn, Call call) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.emplace(turn.rank, std::pair(turn.kind, std::move(call)));
  }
  pump();
}

// Calls that pile up at one origin leave the links of the others idle.
CallWindow::Waiting::iterator CallWindow::choose() {
  auto best = waiting_.begin();
  size_t fewest = SIZE_MAX;
  for (auto at = waiting_.begin(); at != waiting_.end() && fewest > 0; ++at) {
    const size_t calls = open_by_peer_[at->second.second.peer];
    if (calls >= fewest) continue;
    fewest = calls;
    best = at;
  }
  return best;
}

void CallWindow::close(uint64_t number) {
  const auto call = open_.extract(number);
  if (!call) return;  // it has lapsed
  open_bytes_ -= call.mapped().expected_bytes;
  --open_by_peer_[call.mapped().peer];
}

void CallWindow::pump() {
  std::vector<Call> starting;
  {
    const std::lock_guard lock(mutex_);
    const int64_t now_ms = steady_ms();
    while (!open_.empty() && now_ms - open_.begin()->second.started_ms > kLapseMs) {
      close(open_.begin()->first);
    }
    while (!waiting_.empty() && has_room()) {
      auto [kind, call] = std::move(waiting_.extract(choose()).mapped());
      if (call.wanted.expired()) continue;
      const Open open = open_[++started_calls_] = {now_ms, call.peer, kind, reply_bytes(kind)};
      ++open_by_peer_[call.peer];
      open_bytes_ += open.expected_bytes;
      call.done = [this, number = started_calls_, open, done = std::move(call.done)](Reply reply) {
        finish(number, open, reply);
        done(std::move(reply));
      };
      starting.push_back(std::move(call));
    }
  }
  for (Call& call : starting)
    network_.call(call.peer, std::move(call.request), call.options, std::move(call.done));
}

void CallWindow::measure_rate(size_t reply_bytes) {
  constexpr int64_t kPeriodMs = 200;
  constexpr double kFade = 0.95;
  const int64_t passed_ms = steady_ms() - period_start_ms_;
  period_bytes_ += static_cast<double>(reply_bytes);
  if (passed_ms < kPeriodMs) return;
  peak_bytes_per_ms_ = std::max(kFade * peak_bytes_per_ms_, period_bytes_ / static_cast<double>(passed_ms));
  period_start_ms_ += passed_ms;
  period_bytes_ = 0;
}

void CallWindow::finish(uint64_t number, const Open& call, const Reply& reply) {
  {
    const std::lock_guard lock(mutex_);
    close(number);
    if (!reply.error) {
      const int64_t took_ms = steady_ms() - call.started_ms;
      if (round_trip_ms_ < 0 || took_ms < round_trip_ms_) round_trip_ms_ = took_ms;
      follow(reply_bytes(call.kind), static_cast<double>(reply.body.size()));
      measure_rate(reply.body.size());
      follow(took_ms_, static_cast<double>(std::min(took_ms, kLapseMs)));
    }
  }
  pump();
}

}  // namespace prefixsort
