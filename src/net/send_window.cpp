#include "net/send_window.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

// Several times the wait, so that a burst which a shaper lets through is not taken for the link's speed.
constexpr int64_t kPeriodMs = 1000;
constexpr uint64_t kLeastBytes = 8 << 10;
// A connection that was made through a full queue takes that for distance.
constexpr int64_t kLongestRoundTripMs = 300;

}  // namespace

void SendWindow::metadata(const Delivery& delivery, int64_t now_ms) {
  const bool was_idle = now_ms - std::exchange(noted_ms_, now_ms) > kQueueMs &&
                        delivery.waited_byte_ms <= delivery.bytes * kQueueMs;
  if (period_.bytes == 0 || was_idle) {
    period_start_ms_ = now_ms;
    period_ = {.round_trip_ms = kLongestRoundTripMs};
  }
  period_.bytes += delivery.bytes;
  period_.waited_byte_ms += delivery.waited_byte_ms;
  period_.round_trip_ms = std::min(period_.round_trip_ms, delivery.round_trip_ms);

  const int64_t passed_ms = now_ms - period_start_ms_;
  const auto allowed_ms = static_cast<uint64_t>(kQueueMs + (2 * period_.round_trip_ms));
  const uint64_t proven_bytes =
      period_.bytes * allowed_ms / static_cast<uint64_t>(std::max(passed_ms, kPeriodMs));
  bytes_ = std::max(bytes_, proven_bytes);
  if (passed_ms < kPeriodMs) return;
  // Little's law gives the mean wait. A link that is merely idle keeps its window.
  if (period_.waited_byte_ms > period_.bytes * allowed_ms) bytes_ = std::max(proven_bytes, kLeastBytes);
  period_ = {};
}

}  // namespace prefixsort
