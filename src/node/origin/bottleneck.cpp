#include "node/origin/bottleneck.h"

#include <algorithm>

namespace prefixsort {

// A link's capacity is not known, so it is what remains if bytes move and neither cores nor disks are full.
pb::Bottleneck find_bottleneck(const UsageReading& before, const UsageReading& after, unsigned threads) {
  constexpr double kFull = 0.85;
  constexpr double kIdleBytesPerMs = 16;
  const auto ms = static_cast<double>(std::max<int64_t>(1, after.at_ms - before.at_ms));
  const auto ticks = static_cast<double>(std::max<uint64_t>(1, after.ticks.all - before.ticks.all));
  const double cores = static_cast<double>(after.cpu_ms - before.cpu_ms) / ms;
  const double busy_share = 1 - (static_cast<double>(after.ticks.idle - before.ticks.idle) / ticks);
  if (static_cast<double>(after.stopped_ms - before.stopped_ms) > ms / 2) return pb::BOTTLENECK_CORES;
  // Cores that others keep busy are no limit to a node that needs little of one.
  if (cores > kFull * threads || (busy_share > kFull && cores > 1 - kFull)) return pb::BOTTLENECK_CORES;
  // The kernel's count of these may step back.
  const double stalled_ticks =
      static_cast<double>(after.ticks.on_disk) - static_cast<double>(before.ticks.on_disk);
  const double stalled_cores = stalled_ticks / ticks * after.ticks.cores;
  if (stalled_cores > (threads - cores) / 2) return pb::BOTTLENECK_DISKS;
  return static_cast<double>(after.moved_bytes - before.moved_bytes) > kIdleBytesPerMs * ms
             ? pb::BOTTLENECK_LINKS
             : pb::BOTTLENECK_NONE;
}

}  // namespace prefixsort
