#include "net/throttle.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "net/short_queues.h"

namespace prefixsort {
namespace {

constexpr int64_t kLookEveryMs = 25;

// Written, and not yet acknowledged.
uint64_t bytes_under_way(int socket) {
  int bytes = 0;
  ::ioctl(socket, SIOCOUTQ, &bytes);
  return static_cast<uint64_t>(bytes);
}

uint64_t segment_bytes(int socket) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &bytes, &size);
  return static_cast<uint64_t>(bytes);
}

// Crumbs of room would each cost a packet's headers.
uint64_t room_in(uint64_t window_bytes, uint64_t used_bytes) {
  return used_bytes + Throttle::kSmallBytes < window_bytes ? window_bytes - used_bytes : 0;
}

}  // namespace

void SendWindow::note(uint64_t acknowledged_bytes, uint64_t waiting_bytes, int64_t passed_ms,
                      int64_t round_trip_ms) {
  // Twice the wait, so that a burst which a shaper lets through is not taken for the link's speed.
  constexpr int64_t kPeriodMs = 2 * kQueueMs;
  constexpr uint64_t kLeastBytes = 8 << 10;
  // After a long gap the link has been idle, or this process has stood still. Neither shows the link's speed.
  if (passed_ms > kQueueMs) {
    period_ = {};
    return;
  }
  period_.ms += passed_ms;
  period_.round_trip_ms = std::min(period_.round_trip_ms, round_trip_ms);
  period_.bytes += acknowledged_bytes;
  period_.waited_byte_ms += waiting_bytes * std::min(passed_ms, 2 * kLookEveryMs);
  const uint64_t allowed_byte_ms = period_.bytes * (kQueueMs + (2 * period_.round_trip_ms));
  const uint64_t proven_bytes = allowed_byte_ms / std::max(period_.ms, kPeriodMs);
  bytes_ = std::max(bytes_, proven_bytes);
  if (period_.ms < kPeriodMs || (period_.bytes == 0 && waiting_bytes > 0)) return;
  // Little's law gives the mean wait. A link that is merely idle keeps its window.
  if (period_.waited_byte_ms > allowed_byte_ms) bytes_ = std::max(proven_bytes, kLeastBytes);
  period_ = {};
}

void ShortWindow::note(uint64_t acknowledged_bytes, uint64_t queued_bytes, int64_t passed_ms) {
  constexpr int64_t kQueueMs = 2;
  // A link that has nearly run dry shows only that it can take more.
  const uint64_t aim_bytes =
      queued_bytes < bytes() / 4
          ? 2 * acknowledged_bytes
          : acknowledged_bytes * (kQueueMs + (2 * round_trip_ms_)) / std::max<int64_t>(passed_ms, 1);
  bytes_ = ((7 * bytes()) + aim_bytes) / 8;
}

void ShortWindow::note_connection(int64_t round_trip_ms, uint64_t segment_bytes) {
  round_trip_ms_ = std::min(round_trip_ms_, round_trip_ms);
  segment_bytes_ = std::max(segment_bytes_, segment_bytes);
}

size_t Throttle::room(int socket) const {
  const auto found = flights_.find(socket);
  if (found != flights_.end() && found->second.stuck) return 0;
  return short_ ? std::min(room_, short_->piece_bytes()) : room_;
}

void Throttle::note_written(int socket, size_t bytes, int64_t round_trip_ms) {
  const int64_t now_ms = steady_ms();
  if (flights_.empty() && waiting_.empty()) {
    window_.note(0, 0, now_ms - looked_ms_, INT64_MAX);
    moved_ms_ = looked_ms_ = now_ms;
  }
  if (short_ && !flights_.contains(socket)) short_->note_connection(round_trip_ms, segment_bytes(socket));
  Flight& flight = flights_.try_emplace(socket, Flight{round_trip_ms, now_ms, now_ms, bytes}).first->second;
  flight.bytes += bytes;
  flight.written_ms = now_ms;
  room_ -= std::min(room_, bytes);
  plan_look();
}

void Throttle::wait(Writer writer) {
  waiting_.push_back(std::move(writer));
  plan_look();
}

void Throttle::hurry(int socket) {
  if (const auto found = std::ranges::find(waiting_, socket, &Writer::socket); found != waiting_.end())
    found->is_urgent = true;
}

// A process that is ending must not wait for the timer.
void Throttle::forget(int socket) {
  if (flights_.erase(socket) == 0 || !flights_.empty() || !waiting_.empty()) return;
  next_look_ms_ = INT64_MAX;
  timer_.cancel();
}

bool Throttle::is_unused() const {
  constexpr int64_t kKeptMs = 60'000;
  return flights_.empty() && waiting_.empty() && open_waits_ == 0 && steady_ms() - looked_ms_ > kKeptMs;
}

// While a full window keeps moving it looks often, so that a fast link never runs dry.
void Throttle::plan_look() {
  const bool full = (room_ == 0 || short_) && !waiting_.empty();
  const int64_t gap_ms =
      full ? std::clamp<int64_t>((looked_ms_ - moved_ms_) / 2, 1, kLookEveryMs) : kLookEveryMs;
  if (looked_ms_ + gap_ms >= next_look_ms_) return;
  next_look_ms_ = looked_ms_ + gap_ms;
  timer_.expires_after(std::chrono::milliseconds(next_look_ms_ - steady_ms()));
  ++open_waits_;
  timer_.async_wait([this](boost::system::error_code replaced) {
    --open_waits_;
    if (!replaced) look();
  });
}

void Throttle::look() {
  const int64_t now_ms = steady_ms();
  short_ = carries_jobs_ && ShortQueues::are_wanted() ? std::optional(short_.value_or(ShortWindow()))
                                                      : std::nullopt;
  follow_flights(now_ms);
  looked_ms_ = now_ms;
  next_look_ms_ = INT64_MAX;
  std::ranges::stable_partition(waiting_, &Writer::is_urgent);
  size_t turns = waiting_.size() * (short_ ? ShortWindow::kPieces : 1);
  for (; turns > 0 && room_ > 0 && !waiting_.empty(); --turns) {
    const std::function<void()> resume = std::move(waiting_.front().resume);
    waiting_.pop_front();
    resume();
  }
  if (!waiting_.empty() || !flights_.empty()) plan_look();
}

// A peer that is cut off, paused or slow must not hold up the others. It gets no more for now, and its bytes
// take no room. Bytes that later ones have overtaken do not wait for this link, so they say nothing about it.
void Throttle::follow_flights(int64_t now_ms) {
  uint64_t acknowledged_bytes = 0;
  uint64_t waiting_bytes = 0;
  uint64_t moving_bytes = 0;
  uint64_t queued_bytes = 0;
  int64_t round_trip_ms = INT64_MAX;
  for (auto& [socket, flight] : flights_) {
    const uint64_t before = std::exchange(flight.bytes, bytes_under_way(socket));
    const uint64_t arrived_bytes = before - std::min(before, flight.bytes);
    const bool overtaken =
        passed_ms_ - flight.timed_ms > (SendWindow::kQueueMs / 2) + (2 * flight.round_trip_ms);
    if (arrived_bytes > 0) moved_ms_ = flight.moved_ms = now_ms;
    flight.timed_bytes -= std::min(flight.timed_bytes, arrived_bytes);
    if (flight.timed_bytes == 0) {
      passed_ms_ = std::max(passed_ms_, std::exchange(flight.timed_ms, flight.written_ms));
      flight.timed_bytes = flight.bytes;
    }
    flight.stuck = overtaken || now_ms - flight.moved_ms > 2 * SendWindow::kQueueMs;
    round_trip_ms = std::min(round_trip_ms, flight.round_trip_ms);
    if (overtaken) continue;
    acknowledged_bytes += arrived_bytes;
    waiting_bytes += flight.bytes;
    moving_bytes += flight.stuck ? 0 : flight.bytes;
    // Bytes that stand still wait for a resend, or for a peer that is paused.
    if (short_ && flight.bytes > short_->segment_bytes() &&
        now_ms - flight.moved_ms <= kLookEveryMs + (2 * flight.round_trip_ms))
      queued_bytes += flight.bytes;
  }
  std::erase_if(flights_, [](const auto& entry) { return entry.second.bytes == 0; });
  window_.note(acknowledged_bytes, waiting_bytes, now_ms - looked_ms_, round_trip_ms);
  room_ = room_in(window_.bytes(), moving_bytes);
  if (!short_) return;
  if (!waiting_.empty() || queued_bytes >= short_->bytes() / 4)
    short_->note(acknowledged_bytes, queued_bytes, now_ms - looked_ms_);
  room_ = std::min(room_, room_in(short_->bytes(), queued_bytes));
}

Throttle& Throttles::of(const ClientHost& host) {
  if (!by_host_.contains(host))
    std::erase_if(by_host_, [](const auto& entry) { return entry.first && entry.second.is_unused(); });
  return by_host_.try_emplace(host, io_).first->second;
}

}  // namespace prefixsort
