#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/usage.h"
#include "format/text_model.h"

namespace prefixsort {

// The share of packets that get the text model, as it follows the cores' idle time period by period.
class ModelShare {
 public:
  // zstd sends half as much again as the model, so the model starts with some credit, and a least share
  // makes up for framing and for cutting keys in two.
  static ModelShare beside_zstd() { return {1.5, 1.0 / 16}; }
  // A chain code loses less and saves more CPU, so the model waits for idle cores.
  static ModelShare beside_chain() { return {0, 0}; }

  void follow(double idle_share);
  double get() const { return std::min(level_, 1.0); }

 private:
  ModelShare(double level, double least_level) : level_(level), least_level_(least_level) {}

  double level_;  // what is above 1 lets a node that mostly idles ride out a burst
  double least_level_;
  double busy_periods_ = 0;  // in a row
};

// Decides which replies and recovery files get the text model, which saves a third of the bytes and costs the
// most CPU. While the link is the limit, cores idle and all get it. When the cores are the limit, just enough
// get a cheaper code to keep the link full. Thread-safe.
class CompressionEffort {
 public:
  explicit CompressionEffort(int64_t period_ms) : period_ms_(period_ms) {}

  // Whether the next one should be packed as small as it can be.
  bool take_turn(int64_t now_ms, Fallback fallback = Fallback::kZstd);
  // For each request: how long it waited for a thread.
  void note_wait(int64_t waited_ms) { last_wait_ms_ = waited_ms; }

 private:
  void adjust(int64_t now_ms);
  bool has_queue() const;

  int64_t period_ms_;
  std::atomic<int64_t> last_wait_ms_ = 0;
  std::mutex mutex_;
  int64_t read_ms_ = 0;
  uint64_t cpu_ms_ = 0;
  CoreTicks ticks_;
  ModelShare beside_zstd_ = ModelShare::beside_zstd();
  ModelShare beside_chain_ = ModelShare::beside_chain();
  double owed_ = 0;
};

}  // namespace prefixsort
