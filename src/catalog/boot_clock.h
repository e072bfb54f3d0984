#pragma once

#include <atomic>
#include <cstdint>
#include <ctime>

namespace prefixsort {

// Unlike the steady clock, this one runs on while the machine is suspended, as those of the others do.
inline int64_t boot_ms() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return (now.tv_sec * 1000) + (now.tv_nsec / 1'000'000);
}

// The last moment up to which this machine may have stood still with its clocks. A lease that was asked for
// before it proves nothing. See http/clock_witness.h.
inline std::atomic<int64_t> clock_doubted_ms = INT64_MIN;

}  // namespace prefixsort
