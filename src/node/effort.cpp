#include "node/effort.h"

#include <cmath>
#include <utility>

namespace prefixsort {
namespace {

// Only a job that asks for it sends keys unpacked: full cores alone do not show that bytes are cheap.
double least_level(const Packing& packing) {
  if (packing.fast_network) return -1;
  if (packing.fallback() == Fallback::kNone) return 1;
  // Beside zstd, a least share makes up for framing and for cutting keys in two.
  return packing.fallback() == Fallback::kZstd ? 1.0 / 16 : 0;
}

}  // namespace

// zstd sends half as much again as the model, so beside it the model starts with some credit. A chain code
// loses less and saves more CPU, so beside that the model waits for idle cores.
EffortLevel::EffortLevel(const Packing& packing)
    : level_(packing.fallback() == Fallback::kZstd && !packing.fast_network ? 1.5 : least_level(packing)) {}

void EffortLevel::follow(double idle_share, const Packing& packing) {
  constexpr double kWantedIdle = 0.1;
  constexpr double kGain = 2;
  constexpr double kMostLevel = 3;
  // Cores that never idle do not tell how far off the level is, so from the third period the steps grow.
  busy_periods_ = idle_share > 0 ? 0 : busy_periods_ + 1;
  const double step = kGain * (idle_share - kWantedIdle) * std::max(1.0, busy_periods_ - 1);
  level_ = std::clamp(level_ + step, least_level(packing), kMostLevel);
}

// Jobs that run together share one level, but each keeps its own least.
double EffortLevel::get(const Packing& packing) const {
  return std::clamp(level_, least_level(packing), 1.0);
}

// Every range needs every origin, so one with a queue holds up the whole cluster, whatever its cores do.
bool CompressionEffort::has_queue() const {
  constexpr int64_t kLongWaitMs = 250;
  return last_wait_ms_ > kLongWaitMs;
}

Codec CompressionEffort::next_codec(int64_t now_ms, const Packing& packing) {
  const std::lock_guard lock(mutex_);
  if (now_ms - read_ms_ >= period_ms_) adjust(now_ms, packing);
  double level = level_.get(packing);
  if (has_queue() && packing.fallback() != Fallback::kNone) level = std::min(level, 0.0);
  owed_ += level - std::floor(level);
  level = std::floor(level) + std::floor(owed_);
  owed_ -= std::floor(owed_);
  if (level < 0) return Codec::kNone;
  return level > 0 ? Codec::kSmall : Codec::kBalanced;
}

void CompressionEffort::adjust(int64_t now_ms, const Packing& packing) {
  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const int64_t passed_ms = now_ms - std::exchange(read_ms_, now_ms);

  if (passed_ms > 20 * period_ms_ || ticks_.all <= before.all) {
    level_ = EffortLevel(packing);
    return;
  }
  // More bytes would only wait for the links, however busy the cores are.
  constexpr double kSomeIdle = 0.25;
  const double idle =
      static_cast<double>(ticks_.idle - before.idle) / static_cast<double>(ticks_.all - before.all);
  level_.follow(links_are_busy_() ? std::max(idle, kSomeIdle) : idle, packing);
}

}  // namespace prefixsort
