#include "mirror/pace.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

constexpr int64_t kPeriodUs = 200'000;
constexpr int64_t kPauseUs = 1'000'000;
// In MB/s, for one sender. On a fast link, repacking could not keep up. Below the slow rate, it is the
// link that holds a sender up, even if others keep the cores busy.
constexpr double kFastRate = 25;
constexpr double kSlowRate = 7;
constexpr int64_t kStaysFastUs = 5'000'000;  // so that a stall is not taken for a slow link

}  // namespace

bool Pace::take_turn() {
  const std::lock_guard lock(mutex_);
  owed_ += share_;
  if (owed_ < 1) return false;
  owed_ -= 1;
  return true;
}

bool Pace::is_link_the_limit() {
  const std::lock_guard lock(mutex_);
  return share_ >= 1;
}

void Pace::note_sent(uint64_t bytes, int64_t took_us, int64_t waited_us, int64_t now_us) {
  const std::lock_guard lock(mutex_);
  // What the cores did during a pause says nothing about now.
  if (now_us - took_us - std::exchange(noted_us_, now_us) > kPauseUs) period_ = {read_usage_(), now_us};
  period_.bytes += bytes;
  period_.took_us += took_us;
  period_.waited_us += waited_us;
  if (period_.took_us >= kPeriodUs) adjust(now_us);
}

void Pace::adjust(int64_t now_us) {
  constexpr double kWantedIdle = 0.08;
  constexpr double kLittleOfACore = 0.7;
  constexpr double kGain = 2;
  const Period ended = std::exchange(period_, {read_usage_(), now_us});
  const auto part = [](auto some, auto all) {
    return all > 0 ? static_cast<double>(some) / static_cast<double>(all) : 0;
  };
  const double rate = part(ended.bytes, ended.took_us);
  if (rate >= kFastRate) fast_until_us_ = now_us + kStaysFastUs;
  const Usage& before = ended.usage;
  const Usage& after = period_.usage;
  const bool needs_little =
      part(1000 * (after.own_cpu_ms - before.own_cpu_ms), now_us - ended.start_us) < kLittleOfACore;
  const double idle_cores = rate < kSlowRate && needs_little ? 1
                                                             : part(after.ticks.idle - before.ticks.idle,
                                                                    after.ticks.all - before.ticks.all);
  const double idle = std::min(idle_cores, part(ended.waited_us, ended.took_us));
  share_ = now_us < fast_until_us_ ? 0 : std::clamp(share_ + (kGain * (idle - kWantedIdle)), 0.0, 1.0);
}

}  // namespace prefixsort
