#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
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

// Chooses the codec of each reply and recovery file. While replies queue for links, or cores idle, all get
// the text model, which saves a quarter of the bytes and costs the most CPU. When the cores alone are the
// limit, just enough get less to leave them a little idle time. Thread-safe.
class CompressionEffort {
 public:
  CompressionEffort(int64_t period_ms, std::function<bool()> links_are_busy)
      : period_ms_(period_ms), links_are_busy_(std::move(links_are_busy)) {}

  Codec next_codec(int64_t now_ms, const Packing& packing);
  // For each request: how long it waited for a thread.
  void note_wait(int64_t waited_ms) { last_wait_ms_ = waited_ms; }

 private:
  void adjust(int64_t now_ms, const Packing& packing);
  bool has_queue() const;

  int64_t period_ms_;
  std::function<bool()> links_are_busy_;
  std::atomic<int64_t> last_wait_ms_ = 0;
  std::mutex mutex_;
  int64_t read_ms_ = INT64_MIN / 2;

  CoreTicks ticks_;
  EffortLevel level_;
  double owed_ = 0;
};

}  // namespace prefixsort
