#pragma once

#include <cstdint>

#include "base/usage.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// What a node has used so far.
struct UsageReading {
  int64_t at_ms = 0;
  uint64_t cpu_ms = 0;  // of the process
  CoreTicks ticks;      // of the machine
  uint64_t moved_bytes = 0;
  int64_t stopped_ms = 0;  // for how long it has not been run, as when it is throttled
};

// What held a node back between two readings.
pb::Bottleneck find_bottleneck(const UsageReading& before, const UsageReading& after, unsigned threads);

}  // namespace prefixsort
