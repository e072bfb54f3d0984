#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>

#include "base/usage.h"
#include "exchange/planning/plan.h"

namespace prefixsort {

// How hard a node packs, period by period: with the text model, with a cheaper code, or not at all.
//
// Over a real network the kernel takes more CPU for the bytes that the cheaper code adds than that code
// saves. So the model is given up only while replies are known to cross quickly and the cores are full. See
// journal/data-path.md.
class EffortLevel {
 public:
  // Where a job starts.
  explicit EffortLevel(const Packing& packing = {});

  void follow(bool cores_are_the_limit, const Packing& packing);
  Codec codec(const Packing& packing) const;

 private:
  int level_;
};

// Chooses the codec of each reply and recovery file. Thread-safe.
class CompressionEffort {
 public:
  CompressionEffort(int64_t period_ms, std::function<bool()> links_are_busy)
      : period_ms_(period_ms), links_are_busy_(std::move(links_are_busy)) {}

  Codec next_codec(int64_t now_ms, const Packing& packing);
  // For each request: how long it waited for a thread.
  void note_wait(int64_t waited_ms) { last_wait_ms_ = waited_ms; }

 private:
  void adjust(int64_t now_ms, const Packing& packing);

  int64_t period_ms_;
  std::function<bool()> links_are_busy_;
  std::atomic<int64_t> last_wait_ms_ = 0;
  std::mutex mutex_;
  int64_t read_ms_ = INT64_MIN / 2;

  CoreTicks ticks_;
  EffortLevel level_;
  bool links_were_busy_ = false;
};

}  // namespace prefixsort
