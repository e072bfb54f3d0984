#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/usage.h"

namespace prefixsort {

// The share of packets that get the text model, as it follows the cores' idle time period by period.
class ModelShare {
 public:
  void follow(double idle_share);
  double get() const { return std::min(level_, 1.0); }
  // The same where the others get a chain code. That loses so little that the model waits for idle time.
  double beside_chain() const;

 private:
  double level_ = 1;         // what is above 1 lets a node that mostly idles ride out a burst
  double busy_periods_ = 0;  // in a row
  bool has_idled_ = false;
};

// Decides which replies and spares get the text model, which saves a third of the bytes and costs the most
// CPU. While the link is the limit, cores idle and all get it. When the cores are the limit, just enough get
// a cheaper code to keep the link full. Thread-safe.
class Effort {
 public:
  explicit Effort(int64_t period_ms) : period_ms_(period_ms) {}

  // Whether the next one should be packed as small as it can be.
  bool take_turn(int64_t now_ms, bool has_chain = false);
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
  ModelShare share_;
  double owed_ = 0;
};

}  // namespace prefixsort
