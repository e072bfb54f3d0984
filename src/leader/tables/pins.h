#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/haste.h"
#include "protocol/timing.h"

namespace prefixsort {

// The versions and loads that clients are using, by job. A pin ages only while the leader serves requests,
// since its holder cannot renew it at other times: while the nodes report to a new leader, or in a stall.
class Pins {
 public:
  void renew(uint64_t job) { renewed_ms_[job] = served_ms_; }
  void renew_as_of(uint64_t job, int64_t ago_ms) {
    int64_t& renewed_ms = renewed_ms_.try_emplace(job, INT64_MIN).first->second;
    renewed_ms = std::max(renewed_ms, served_ms_ - ago_ms);
  }
  // For look-ups, which begin again if their version has gone.
  void renew_briefly(uint64_t job) {
    constexpr int64_t kBriefMs = 1000;
    renew_as_of(job, lapse_ms() - kBriefMs);
  }
  void release(uint64_t job) { renewed_ms_.erase(job); }
  bool holds(uint64_t job) const { return renewed_ms_.contains(job); }
  const std::map<uint64_t, int64_t>& all() const { return renewed_ms_; }

  // Call at each turn in which requests are served. Returns whether a pin has lapsed.
  bool age(int64_t now_ms) {
    served_ms_ += std::min(now_ms - std::exchange(aged_ms_, now_ms).value_or(now_ms), kLeaderStallMs);
    return std::erase_if(renewed_ms_,
                         [&](const auto& pin) { return served_ms_ - pin.second >= lapse_ms(); }) > 0;
  }

 private:
  static int64_t lapse_ms() { return std::max(hastened(kPinMs), 8 * kLeaderStallMs); }

  std::map<uint64_t, int64_t> renewed_ms_;  // on the clock of `served_ms_`
  int64_t served_ms_ = 0;
  std::optional<int64_t> aged_ms_;
};

}  // namespace prefixsort
