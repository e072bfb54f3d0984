#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace prefixsort {

// Queues in hosts and switches are first in, first out, so a look-up cannot overtake a job's bytes there.
// While this process serves over five look-ups a second, it keeps those queues short. See throttle.h.
class ShortQueues {
 public:
  static void note_lookup() {
    const int64_t now_ms = steady_ms();
    const int64_t until_ms = until_ms_.load(std::memory_order_relaxed);
    if (until_ms < now_ms + 2000) until_ms_ = std::max(until_ms, now_ms - 2000) + 200;
  }
  static bool are_wanted() { return steady_ms() < until_ms_; }

 private:
  static inline std::atomic<int64_t> until_ms_ = 0;
};

}  // namespace prefixsort
