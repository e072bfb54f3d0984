#include "net/throttle.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace prefixsort {
namespace {

constexpr int64_t kLookEveryMs = 25;

// Written, and not yet acknowledged.
uint64_t bytes_under_way(int socket) {
  int bytes = 0;
  ::ioctl(socket, SIOCOUTQ, &bytes);
  return static_cast<uint64_t>(bytes);
}

}  // namespace

size_t Throttle::room(int socket) const {
  const auto found = flights_.find(socket);
  return found != flights_.end() && found->second.stuck ? 0 : room_;
}

void Throttle::note_written(int socket, size_t bytes, int64_t round_trip_ms) {
  const int64_t now_ms = steady_ms();
  if (flights_.empty() && waiting_.empty()) moved_ms_ = looked_ms_ = now_ms;
  const Flight fresh{.delivery = {.round_trip_ms = round_trip_ms},
                     .moved_ms = now_ms,
                     .timed_ms = now_ms,
                     .timed_bytes = bytes};
  Flight& flight = flights_.try_emplace(socket, fresh).first->second;
  flight.bytes += bytes;
  flight.written_ms = now_ms;
  room_ -= std::min(room_, bytes);
  plan_look();
}

void Throttle::wait(std::function<void()> resume) {
  waiting_.push_back(std::move(resume));
  plan_look();
}

// A process that is ending must not wait for the timer.
void Throttle::forget(int socket) {
  if (flights_.erase(socket) == 0 || !flights_.empty() || !waiting_.empty()) return;
  next_look_ms_ = INT64_MAX;
  timer_.cancel();
}

// While a full window keeps moving it looks often, so that a fast link never runs dry.
void Throttle::plan_look() {
  const bool full = room_ == 0 && !waiting_.empty();
  const int64_t gap_ms =
      full ? std::clamp<int64_t>((looked_ms_ - moved_ms_) / 2, 1, kLookEveryMs) : kLookEveryMs;
  if (looked_ms_ + gap_ms >= next_look_ms_) return;
  next_look_ms_ = looked_ms_ + gap_ms;
  timer_.expires_after(std::chrono::milliseconds(next_look_ms_ - steady_ms()));
  timer_.async_wait([this](boost::system::error_code replaced) {
    if (!replaced) look();
  });
}

void Throttle::look() {
  const int64_t now_ms = steady_ms();
  uint64_t moving_bytes = 0;
  for (auto& [socket, flight] : flights_) {
    follow(socket, flight, now_ms);
    if (!flight.stuck) moving_bytes += flight.bytes;
  }
  std::erase_if(flights_, [](const auto& entry) { return entry.second.bytes == 0; });
  looked_ms_ = now_ms;
  next_look_ms_ = INT64_MAX;
  // Crumbs of room would each cost a packet's headers.
  room_ = moving_bytes + kSmallBytes < window_.bytes() ? window_.bytes() - moving_bytes : 0;
  for (size_t left = waiting_.size(); left > 0 && room_ > 0; --left) {
    const std::function<void()> resume = std::move(waiting_.front());
    waiting_.pop_front();
    resume();
  }
  if (!waiting_.empty() || !flights_.empty()) plan_look();
}

// A peer that is cut off, paused or slow must not hold up the others. It gets no more for now, and its bytes
// take no room. Bytes that later ones have overtaken do not wait for this link, so they say nothing about it.
void Throttle::follow(int socket, Flight& flight, int64_t now_ms) {
  const uint64_t left_bytes = bytes_under_way(socket);
  const bool overtaken =
      passed_ms_ - flight.timed_ms > (SendWindow::kQueueMs / 2) + (2 * flight.delivery.round_trip_ms);
  // A late look may mean that this process stood still.
  flight.delivery.waited_byte_ms +=
      left_bytes * static_cast<uint64_t>(std::min(now_ms - looked_ms_, 2 * kLookEveryMs));
  if (left_bytes < flight.bytes) {
    flight.delivery.bytes = flight.bytes - left_bytes;
    if (!overtaken) window_.metadata(flight.delivery, now_ms);
    flight.timed_bytes -= std::min(flight.timed_bytes, flight.delivery.bytes);
    flight.delivery.waited_byte_ms = 0;
    moved_ms_ = flight.moved_ms = now_ms;
  }
  flight.bytes = left_bytes;
  if (flight.timed_bytes == 0) {
    passed_ms_ = std::max(passed_ms_, std::exchange(flight.timed_ms, flight.written_ms));
    flight.timed_bytes = left_bytes;
  }
  flight.stuck = overtaken || now_ms - flight.moved_ms > 2 * SendWindow::kQueueMs;
}

}  // namespace prefixsort
