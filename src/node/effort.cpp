#include "node/effort.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

bool Effort::take_turn(int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  if (now_ms - read_ms_ >= period_ms_) adjust(now_ms);
  owed_ += share_;
  if (owed_ < 1) return false;
  owed_ -= 1;
  return true;
}

void Effort::adjust(int64_t now_ms) {
  constexpr double kWantedIdle = 0.06;
  constexpr double kGain = 2;
  // Even on a fast network the job was asked to save bytes.
  constexpr double kLeastShare = 0.25;
  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const bool after_rest = now_ms - std::exchange(read_ms_, now_ms) > 10 * period_ms_;
  if (after_rest || ticks_.all <= before.all) {
    share_ = 1;
    return;
  }
  const double idle =
      static_cast<double>(ticks_.idle - before.idle) / static_cast<double>(ticks_.all - before.all);
  share_ = std::clamp(share_ + (kGain * (std::min(idle, 0.15) - kWantedIdle)), kLeastShare, 1.0);
}

}  // namespace prefixsort
