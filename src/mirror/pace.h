#pragma once

#include <cstdint>
#include <functional>
#include <mutex>

#include "base/usage.h"

namespace prefixsort {

// Decides which pages of a node's copies are repacked. That saves two fifths of their bytes and costs ten
// times the work, so it is done only with time in which both the sender and the cores would idle.
// Copies start as stored, which shows how fast the link is. Thread-safe.
class Pace {
 public:
  struct Usage {
    CoreTicks ticks;
    uint64_t own_cpu_ms = 0;
  };
  static Usage usage_now() { return {core_ticks(), process_cpu_ms()}; }

  explicit Pace(std::function<Usage()> read_usage = usage_now) : read_usage_(std::move(read_usage)) {}

  bool take_turn();
  // As the last copies found. At first it is not.
  bool is_link_the_limit();
  // One sender got these bytes away in `took_us`, of which it waited `waited_us` for its window.
  void note_sent(uint64_t bytes, int64_t took_us, int64_t waited_us, int64_t now_us);

 private:
  struct Period {
    Usage usage;
    int64_t start_us = 0;
    uint64_t bytes = 0;
    int64_t took_us = 0;
    int64_t waited_us = 0;
  };
  void adjust(int64_t now_us);

  std::function<Usage()> read_usage_;
  std::mutex mutex_;
  Period period_;
  int64_t noted_us_ = INT64_MIN / 2;
  int64_t fast_until_us_ = 0;
  double share_ = 0;
  double owed_ = 0;
};

}  // namespace prefixsort
