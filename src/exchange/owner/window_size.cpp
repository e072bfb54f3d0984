#include "exchange/owner/window_size.h"

#include <algorithm>

#include "exchange/packets.h"

namespace prefixsort {
namespace {

// However large the replies, they wait no longer than about this for the link.
constexpr double kLongestQueueMs = 400;
// A smaller reply is worth its call only on a thin link.
constexpr size_t kUsualPieceBytes = 32 << 10;

}  // namespace

double WindowSize::bytes() const {
  // About what a small switch queues for one port. A thinner link has a shorter queue.
  constexpr double kMostQueueBytes = 300 << 10;
  constexpr double kQueueMs = 80;
  // Origins' links are busy by chance, so with only a few large replies on their way this one often idles.
  constexpr double kEnoughReplies = 16;
  constexpr double kFewReplies = 3.5;
  // On a thin link, that many of the least pieces take longer than kQueueMs.
  constexpr double kThinQueueMs = 130;
  const double queue_bytes = std::max(
      {std::min(peak_bytes_per_ms_ * kQueueMs, std::max(kMostQueueBytes, kEnoughReplies * call_bytes_.value)),
       std::min(peak_bytes_per_ms_ * kLongestQueueMs, kFewReplies * call_bytes_.value),
       std::min(peak_bytes_per_ms_ * kThinQueueMs, (kEnoughReplies + 4) * kLeastPieceBytes),
       2.0 * kUsualPieceBytes});
  // A call that waits at a busy origin is no burden to the link, so more calls make up for that time.
  const double travelling_share =
      std::clamp((took_ms_.value - held_ms_.value + 1) / (took_ms_.value + 1), 1.0 / 16, 1.0);
  return (queue_bytes + (peak_bytes_per_ms_ * static_cast<double>(round_trip_ms_))) / travelling_share;
}

size_t WindowSize::piece_bytes() const {
  return std::max(kUsualPieceBytes, static_cast<size_t>(peak_bytes_per_ms_ * kLongestQueueMs / 8));
}

size_t WindowSize::smooth_bytes(size_t worthwhile_bytes) const {
  constexpr double kReplyMs = 3;
  // Below 40 Mbit/s the cores have time for more calls.
  constexpr double kThinBytesPerMs = 5000;
  // A low rate alone may only mean that there is little to fetch.
  constexpr double kQueuedMs = 40;
  // Where the cores set the pace, the rate says nothing of the link, and each call costs thread switches.
  if (took_ms_.samples > 0 && !links_are_busy()) return std::max(piece_bytes(), worthwhile_bytes);
  const double cheap_bytes =
      static_cast<double>(std::max(worthwhile_bytes, kUsualPieceBytes)) *
      (travel_ms() > kQueuedMs ? std::min(1.0, peak_bytes_per_ms_ / kThinBytesPerMs) : 1);
  return std::max(kLeastPieceBytes,
                  static_cast<size_t>(std::max(cheap_bytes, peak_bytes_per_ms_ * kReplyMs)));
}

int64_t WindowSize::lapse_ms() const {
  return took_ms_.samples == 0 ? 5 * kLateMs : std::max(kLateMs, static_cast<int64_t>(3 * took_ms_.value));
}

double WindowSize::travel_ms() const {
  return took_ms_.value - held_ms_.value - static_cast<double>(round_trip_ms_);
}

bool WindowSize::is_quick(int64_t took_ms) const {
  constexpr double kShare = 0.8;
  return links_are_busy() && static_cast<double>(took_ms) < kShare * took_ms_.value;
}

bool WindowSize::links_are_busy() const {
  // A reply makes under 1 MB/s where the links are two thirds full, and over 5 MB/s where the cores are the
  // limit by far: see journal/link-or-cores.md.
  constexpr double kQueuedBytesPerMs = 3000;
  return travel_ms() * kQueuedBytesPerMs > call_bytes_.value;
}

double WindowSize::expected_bytes(int kind) const {
  const auto found = reply_bytes_.find(kind);
  return std::min(found == reply_bytes_.end() ? kUsualPieceBytes : found->second.value,
                  static_cast<double>(piece_bytes()));
}

void WindowSize::note_call(const Call& call, int64_t now_ms) {
  if (took_ms_.samples == 0 || call.round_trip_ms < round_trip_ms_) round_trip_ms_ = call.round_trip_ms;
  held_ms_.add(std::min(call.held_ms, lapse_ms()));
  took_ms_.add(std::min(call.took_ms, lapse_ms()));
  call_bytes_.add(call.reply_bytes);

  constexpr int64_t kPeriodMs = 200;
  period_bytes_ += static_cast<double>(call.reply_bytes);
  const int64_t passed_ms = now_ms - period_start_ms_;
  if (passed_ms < kPeriodMs) return;
  const double fade = took_ms_.value - held_ms_.value > kLongestQueueMs ? 0.5 : 0.95;
  peak_bytes_per_ms_ = std::max(fade * peak_bytes_per_ms_, period_bytes_ / static_cast<double>(passed_ms));
  period_start_ms_ = now_ms;
  period_bytes_ = 0;
}

}  // namespace prefixsort
