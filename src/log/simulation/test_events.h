#pragma once

#include <cstdint>
#include <functional>
#include <map>

namespace prefixsort {

// Simulated time. Work that is due together runs in the order in which it was given.
class SimulatedTime {
 public:
  int64_t now_us() const { return now_us_; }
  void after(int64_t wait_us, std::function<void()> work) {
    due_.emplace(now_us_ + wait_us, std::move(work));
  }
  void run_for(int64_t us) {
    const int64_t end_us = now_us_ + us;
    while (!due_.empty() && due_.begin()->first <= end_us) {
      const auto next = due_.extract(due_.begin());
      now_us_ = next.key();
      next.mapped()();
    }
    now_us_ = end_us;
  }

 private:
  int64_t now_us_ = 0;
  std::multimap<int64_t, std::function<void()>> due_;
};

}  // namespace prefixsort
