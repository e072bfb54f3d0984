#include "node/usage/busy_cores.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace prefixsort {

// Asking the threads reads a file for each. So an idle node never does, and one with little to do only
// now and then.
double BusyCores::share(double passed_ms, double cpu_ms, unsigned cores) {
  constexpr double kIdleShare = 0.02;
  constexpr double kLittleShare = 0.2;
  constexpr double kLongestGapMs = 2000;
  unasked_ms_ += passed_ms;
  unasked_cpu_ms_ += cpu_ms;
  if (cpu_ms < kIdleShare * passed_ms) return cpu_ms / passed_ms / cores;
  if (cpu_ms > kLittleShare * passed_ms || unasked_ms_ > kLongestGapMs) {
    busy_per_cpu_ms_ = unasked_ms_ * ask(unasked_ms_, unasked_cpu_ms_, cores) / unasked_cpu_ms_;
    unasked_ms_ = unasked_cpu_ms_ = 0;
  }
  return std::min(1.0, std::max(busy_per_cpu_ms_, 1.0 / cores) * cpu_ms / passed_ms);
}

double BusyCores::ask(double passed_ms, double cpu_ms, unsigned cores) {
  const double room_ms = passed_ms * cores;
  std::map<int, uint64_t> before_ms = std::exchange(ready_ms_, thread_ready_ms());
  std::vector<double> rises_ms;
  for (const auto& [thread, ms] : ready_ms_)
    rises_ms.push_back(std::min(passed_ms, static_cast<double>(ms - std::min(ms, before_ms[thread]))));
  std::ranges::sort(rises_ms, std::greater());
  rises_ms.resize(std::max<size_t>(rises_ms.size(), cores));

  const CoreTicks before = std::exchange(ticks_, core_ticks());
  const auto share_of = [&](uint64_t CoreTicks::* kind) {
    return (static_cast<double>(ticks_.*kind) - static_cast<double>(before.*kind)) /
           static_cast<double>(std::max<uint64_t>(1, ticks_.all - before.all));
  };
  // Threads that were ready at the same time are counted twice in the most.
  const double least = std::max(cpu_ms, std::reduce(rises_ms.begin(), rises_ms.begin() + cores)) / room_ms;
  const double most =
      (std::reduce(rises_ms.begin(), rises_ms.end()) / room_ms) + share_of(&CoreTicks::stolen);
  return std::min(1.0, std::max(least, std::min(most, 1 - share_of(&CoreTicks::idle))));
}

}  // namespace prefixsort
