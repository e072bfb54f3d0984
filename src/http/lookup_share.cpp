#include "http/lookup_share.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

bool LookupShare::is_limited(int64_t now_us) {
  constexpr int64_t kGaugeEveryUs = 100'000;
  // What this node does as a holder for others comes on top, and is about half as much.
  constexpr double kLeastShare = 0.2;
  const std::lock_guard lock(mutex_);
  if (now_us - gauged_us_ < kGaugeEveryUs) return share_ < 1;
  const bool is_steady = now_us - std::exchange(gauged_us_, now_us) < 10 * kGaugeEveryUs;
  const bool has_job = gauges_.has_job();
  const bool is_full = has_job && gauges_.idle_share() < 0.1;
  const bool is_starved = std::exchange(had_job_, has_job) && is_steady && is_full;
  share_ = is_starved ? std::max(kLeastShare, share_ / 3) : is_steady ? std::min(1.0, share_ + 0.05) : 1;
  return share_ < 1;
}

std::optional<int64_t> LookupShare::admit(int64_t cpu_us, int64_t now_us) {
  constexpr int64_t kBurstUs = 500'000;  // enough for the handshakes of a client that opens more connections
  const std::lock_guard lock(mutex_);
  const int64_t wait_us = std::max(paid_until_us_ - now_us, -kBurstUs);
  if (wait_us > kLongestWaitUs) return std::nullopt;
  paid_until_us_ = now_us + wait_us + static_cast<int64_t>(static_cast<double>(cpu_us) / (share_ * cores_));
  return std::max<int64_t>(0, wait_us);
}

}  // namespace prefixsort
