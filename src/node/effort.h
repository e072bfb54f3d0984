#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/usage.h"

namespace prefixsort {

// Decides which replies get the text model, which saves a third of the bytes and doubles the cost of
// packing. While the link is the limit, cores idle and all replies get it. When the cores are the limit,
// just enough replies go as plain zstd to keep the link full. Thread-safe.
class Effort {
 public:
  explicit Effort(int64_t period_ms) : period_ms_(period_ms) {}

  // Whether the next reply should be packed as small as it can be.
  bool take_turn(int64_t now_ms);
  // For each request: how long it waited for a thread.
  void note_wait(int64_t waited_ms) { last_wait_ms_ = waited_ms; }

 private:
  void adjust(int64_t now_ms);

  int64_t period_ms_;
  std::atomic<int64_t> last_wait_ms_ = 0;
  std::mutex mutex_;
  int64_t read_ms_ = 0;
  uint64_t cpu_ms_ = 0;
  CoreTicks ticks_;
  double share_ = 1;
  double owed_ = 0;
};

}  // namespace prefixsort
