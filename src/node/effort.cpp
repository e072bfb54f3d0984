#include "node/effort.h"

#include <utility>

namespace prefixsort {

void ModelShare::follow(double idle_share) {
  constexpr double kWantedIdle = 0.06;
  constexpr double kMostIdle = 0.15;  // so that one quiet moment does not undo the rest
  constexpr double kGain = 2;
  constexpr double kBusyStep = 0.25;
  constexpr double kLeastLevel = 1.0 / 16;  // makes up for framing and for cutting keys in two
  constexpr double kMostLevel = 1.75;
  // Cores that never idle do not tell how far off the share is, so the steps down grow.
  busy_periods_ = idle_share > 0 ? 0 : busy_periods_ + 1;
  const double step =
      idle_share > 0 ? kGain * (std::min(idle_share, kMostIdle) - kWantedIdle) : -kBusyStep * busy_periods_;
  level_ = std::clamp(level_ + step, kLeastLevel, kMostLevel);
}

bool Effort::take_turn(int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  if (now_ms - read_ms_ >= period_ms_) adjust(now_ms);
  // Every range needs every origin, so one with a long queue holds up the whole cluster.
  constexpr int64_t kLongWaitMs = 1000;
  if (last_wait_ms_ > kLongWaitMs) return false;
  owed_ += share_.get();
  if (owed_ < 1) return false;
  owed_ -= 1;
  return true;
}

void Effort::adjust(int64_t now_ms) {
  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const int64_t passed_ms = now_ms - std::exchange(read_ms_, now_ms);
  const uint64_t cpu_before_ms = std::exchange(cpu_ms_, process_cpu_ms());
  if (passed_ms > 20 * period_ms_ || ticks_.all <= before.all) {
    share_ = {};
    return;
  }
  // Cores that others keep busy are no reason to hurry, if this node itself needs little of one and gets it.
  constexpr int64_t kShortWaitMs = 200;
  const bool needs_little =
      3 * (cpu_ms_ - cpu_before_ms) < static_cast<uint64_t>(passed_ms) && last_wait_ms_ < kShortWaitMs;
  const double idle =
      static_cast<double>(ticks_.idle - before.idle) / static_cast<double>(ticks_.all - before.all);
  share_.follow(needs_little ? 1 : idle);
}

}  // namespace prefixsort
