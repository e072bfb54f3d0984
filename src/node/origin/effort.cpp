#include "node/origin/effort.h"

#include <utility>

namespace prefixsort {
namespace {

constexpr int kUnpacked = -1;
constexpr int kCheaperCode = 0;
constexpr int kModel = 1;
constexpr int kMostLevel = 3;  // so that a node that mostly idles rides out a burst

// Only a job that asks for it sends keys unpacked: full cores alone do not show that bytes are cheap.
int least_level(const Packing& packing) {
  if (packing.fast_network) return kUnpacked;
  return packing.fallback() == Fallback::kNone ? kModel : kCheaperCode;
}

}  // namespace

// zstd sends half as much again as the model, and a chain code a third.
EffortLevel::EffortLevel(const Packing& packing)
    : level_(packing.fallback() == Fallback::kZstd ? kMostLevel : kModel) {
  if (packing.fast_network) level_ = kUnpacked;
}

void EffortLevel::follow(bool cores_are_the_limit, const Packing& packing) {
  level_ = std::clamp(level_ + (cores_are_the_limit ? -1 : 1), least_level(packing), kMostLevel);
}

// Jobs that run together share one level, but each keeps its own least.
Codec EffortLevel::codec(const Packing& packing) const {
  const int level = std::max(level_, least_level(packing));
  if (level == kUnpacked) return Codec::kNone;
  return level == kCheaperCode ? Codec::kBalanced : Codec::kSmall;
}

Codec CompressionEffort::next_codec(int64_t now_ms, const Packing& packing) {
  constexpr int64_t kLongWaitMs = 250;
  const std::lock_guard lock(mutex_);
  if (now_ms - read_ms_ >= period_ms_) adjust(now_ms, packing);
  const Codec codec = level_.codec(packing);
  // Every range needs every origin, so one with a queue is the limit, even if it has idle cores.
  const bool is_the_limit = last_wait_ms_ > kLongWaitMs && !links_were_busy_;
  return codec == Codec::kSmall && is_the_limit && least_level(packing) < kModel ? Codec::kBalanced : codec;
}

void CompressionEffort::adjust(int64_t now_ms, const Packing& packing) {
  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const int64_t passed_ms = now_ms - std::exchange(read_ms_, now_ms);
  links_were_busy_ = links_are_busy_();
  if (passed_ms > 20 * period_ms_ || ticks_.all <= before.all) {
    level_ = EffortLevel(packing);
    return;
  }
  const bool cores_are_full = 8 * (ticks_.idle - before.idle) < ticks_.all - before.all;
  level_.follow(cores_are_full && !links_were_busy_, packing);
}

}  // namespace prefixsort
