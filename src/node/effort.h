#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/usage.h"
#include "exchange/plan.h"

namespace prefixsort {

// How hard a node packs, as it follows the cores' idle time period by period. At 1 all packets get the text
// model, at 0 all get a cheaper code, and at -1 none is packed. Between these, each gets its share.
class EffortLevel {
 public:
  // Where a job starts.
  explicit EffortLevel(const Packing& packing = {});

  void follow(double idle_share, const Packing& packing);
  double get(const Packing& packing) const;

 private:
  double level_;             // what is above 1 lets a node that mostly idles ride out a burst
  double busy_periods_ = 0;  // in a row
};

// Chooses the codec of each reply and recovery file. While the link is the limit, cores idle and all get the
// text model, which saves a third of the bytes and costs the most CPU. When the cores are the limit, just
// enough get less to keep the link full. Thread-safe.
class CompressionEffort {
 public:
  explicit CompressionEffort(int64_t period_ms) : period_ms_(period_ms) {}

  Codec next_codec(int64_t now_ms, const Packing& packing);
  // For each request: how long it waited for a thread.
  void note_wait(int64_t waited_ms) { last_wait_ms_ = waited_ms; }

 private:
  void adjust(int64_t now_ms, const Packing& packing);
  bool has_queue() const;

  int64_t period_ms_;
  std::atomic<int64_t> last_wait_ms_ = 0;
  std::mutex mutex_;
  int64_t read_ms_ = INT64_MIN / 2;
  uint64_t cpu_ms_ = 0;
  CoreTicks ticks_;
  EffortLevel level_;
  double owed_ = 0;
};

}  // namespace prefixsort
