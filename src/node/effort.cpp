#include "node/effort.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

bool Effort::take_turn(int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  if (now_ms - read_ms_ >= period_ms_) adjust(now_ms);
  // Every range needs every origin, so one with a long queue holds up the whole cluster.
  constexpr int64_t kLongWaitMs = 1000;
  if (last_wait_ms_ > kLongWaitMs) return false;
  owed_ += share_;
  if (owed_ < 1) return false;
  owed_ -= 1;
  return true;
}

void Effort::adjust(int64_t now_ms) {
  constexpr double kWantedIdle = 0.06;
  constexpr double kMostIdle = 0.15;  // so that one quiet moment does not undo the rest
  constexpr double kGain = 2;
  // Even on a fast network the job was asked to save bytes.
  constexpr double kLeastShare = 0.25;
  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const int64_t passed_ms = now_ms - std::exchange(read_ms_, now_ms);
  const uint64_t cpu_before_ms = std::exchange(cpu_ms_, process_cpu_ms());
  // Cores that others keep busy are no reason to hurry, if this node itself needs little of one
  // and gets it.
  constexpr int64_t kShortWaitMs = 200;
  const bool needs_little =
      3 * (cpu_ms_ - cpu_before_ms) < static_cast<uint64_t>(passed_ms) && last_wait_ms_ < kShortWaitMs;
  if (passed_ms > 10 * period_ms_ || ticks_.all <= before.all) {
    share_ = 1;
    return;
  }
  const double idle =
      static_cast<double>(ticks_.idle - before.idle) / static_cast<double>(ticks_.all - before.all);
  const double room = needs_little ? kMostIdle : std::min(idle, kMostIdle);
  share_ = std::clamp(share_ + (kGain * (room - kWantedIdle)), kLeastShare, 1.0);
}

}  // namespace prefixsort
