#include "node/effort.h"

#include <utility>

namespace prefixsort {

void ModelShare::follow(double idle_share) {
  constexpr double kWantedIdle = 0.1;
  constexpr double kGain = 2;
  constexpr double kMostLevel = 3;
  // Cores that never idle do not tell how far off the share is, so from the third period the steps grow.
  busy_periods_ = idle_share > 0 ? 0 : busy_periods_ + 1;
  const double step = kGain * (idle_share - kWantedIdle) * std::max(1.0, busy_periods_ - 1);
  level_ = std::clamp(level_ + step, least_level_, kMostLevel);
}

// Every range needs every origin, so one with a queue holds up the whole cluster, whatever its cores do.
bool CompressionEffort::has_queue() const {
  constexpr int64_t kLongWaitMs = 250;
  return last_wait_ms_ > kLongWaitMs;
}

bool CompressionEffort::take_turn(int64_t now_ms, Fallback fallback) {
  if (fallback == Fallback::kNone) return true;
  const std::lock_guard lock(mutex_);
  if (now_ms - read_ms_ >= period_ms_) adjust(now_ms);
  if (has_queue()) return false;
  owed_ += (fallback == Fallback::kChain ? beside_chain_ : beside_zstd_).get();
  if (owed_ < 1) return false;
  owed_ -= 1;
  return true;
}

void CompressionEffort::adjust(int64_t now_ms) {
  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const int64_t passed_ms = now_ms - std::exchange(read_ms_, now_ms);
  const uint64_t cpu_before_ms = std::exchange(cpu_ms_, process_cpu_ms());
  if (passed_ms > 20 * period_ms_ || ticks_.all <= before.all) {
    beside_zstd_ = ModelShare::beside_zstd();
    beside_chain_ = ModelShare::beside_chain();
    return;
  }
  // Cores that others keep busy are no reason to hurry, if this node itself needs little of one and gets it.
  const bool needs_little = 3 * (cpu_ms_ - cpu_before_ms) < static_cast<uint64_t>(passed_ms) && !has_queue();
  constexpr double kSomeIdle = 0.25;
  const double idle =
      static_cast<double>(ticks_.idle - before.idle) / static_cast<double>(ticks_.all - before.all);
  for (ModelShare* share : {&beside_zstd_, &beside_chain_})
    share->follow(needs_little ? std::max(idle, kSomeIdle) : idle);
}

}  // namespace prefixsort
