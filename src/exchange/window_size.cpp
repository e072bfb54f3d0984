#include "exchange/window_size.h"

#include <algorithm>

namespace prefixsort {
namespace {

void follow(double& mean, double sample) { mean += (sample - mean) / 32; }

}  // namespace

double WindowSize::bytes() const {
  // About what a small switch queues for one port. A thinner link has a shorter queue.
  constexpr double kMostQueueBytes = 300 << 10;
  constexpr double kLeastQueueBytes = 80 << 10;
  constexpr double kQueueMs = 50;
  // Origins' links are busy by chance, so with only a few large replies on their way this one often idles.
  constexpr double kEnoughReplies = 12;
  const double most_bytes = std::max(kMostQueueBytes, kEnoughReplies * any_reply_bytes_);
  const double path_bytes = std::clamp(peak_bytes_per_ms_ * kQueueMs, kLeastQueueBytes, most_bytes) +
                            (peak_bytes_per_ms_ * static_cast<double>(std::max<int64_t>(round_trip_ms_, 0)));
  // A call that waits at a busy origin is no burden to the link, so more calls make up for that time.
  const double travelling_share = std::clamp((took_ms_ - held_ms_ + 1) / (took_ms_ + 1), 1.0 / 16, 1.0);
  return path_bytes / travelling_share;
}

bool WindowSize::links_are_busy() const {
  // A reply makes under 1 MB/s where the links are two thirds full, and over 5 MB/s where the cores are the
  // limit by far: see journal/link-or-cores.md.
  constexpr double kQueuedBytesPerMs = 3000;
  const double travel_ms = took_ms_ - held_ms_ - static_cast<double>(round_trip_ms_);
  return any_reply_bytes_ > 0 && travel_ms * kQueuedBytesPerMs > any_reply_bytes_;
}

double WindowSize::expected_bytes(int kind) const {
  constexpr double kFirstGuessBytes = 24 << 10;
  const auto found = reply_bytes_.find(kind);
  return found == reply_bytes_.end() ? kFirstGuessBytes : found->second;
}

void WindowSize::note_reply(int kind, size_t reply_bytes) {
  follow(reply_bytes_.try_emplace(kind, expected_bytes(kind)).first->second,
         static_cast<double>(reply_bytes));
}

void WindowSize::note_call(size_t reply_bytes, int64_t held_ms, int64_t started_ms, int64_t now_ms) {
  const int64_t took_ms = now_ms - started_ms;
  if (round_trip_ms_ < 0 || took_ms < round_trip_ms_) round_trip_ms_ = took_ms;
  follow(took_ms_, static_cast<double>(std::min(took_ms, kLapseMs)));
  follow(held_ms_, static_cast<double>(std::min(held_ms, kLapseMs)));
  follow(any_reply_bytes_, static_cast<double>(reply_bytes));

  constexpr int64_t kPeriodMs = 200;
  constexpr double kFade = 0.95;
  period_bytes_ += static_cast<double>(reply_bytes);
  const int64_t passed_ms = now_ms - period_start_ms_;
  if (passed_ms < kPeriodMs) return;
  peak_bytes_per_ms_ = std::max(kFade * peak_bytes_per_ms_, period_bytes_ / static_cast<double>(passed_ms));
  period_start_ms_ = now_ms;
  period_bytes_ = 0;
}

}  // namespace prefixsort
