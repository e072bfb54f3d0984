#pragma once

#include <functional>
#include <mutex>
#include <optional>

namespace prefixsort {

// Look-ups run at a higher priority than jobs, so a flood of them would leave a job nothing. While a job's
// work waits and the cores are full, they are slowed to a share of the cores. Thread-safe.
class LookupShare {
 public:
  struct Gauges {
    std::function<bool()> has_job;
    std::function<double()> idle_share;  // of the cores, since the last call
  };
  LookupShare(unsigned cores, Gauges gauges) : cores_(cores), gauges_(std::move(gauges)) {}

  // Whether `admit` must be asked.
  bool is_limited(int64_t now_us);
  // How long a look-up that costs so much must wait. Nothing if it should be refused instead.
  std::optional<int64_t> admit(int64_t cpu_us, int64_t now_us);

  static constexpr int64_t kLongestWaitUs = 250'000;

 private:
  unsigned cores_;
  Gauges gauges_;
  std::mutex mutex_;
  int64_t gauged_us_ = 0;
  bool had_job_ = false;
  double share_ = 1;
  int64_t paid_until_us_ = 0;
};

}  // namespace prefixsort
