#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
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
  // A reader that gives its id may end its own pins early.
  void renew(uint64_t job, uint64_t reader = 0) { renew_as_of(job, 0, reader); }
  // Returns whether that has freed a job.
  bool close(uint64_t reader) {
    if (reader == 0) return false;
    constexpr size_t kMostClosed = 2048;
    if (closed_.size() == kMostClosed) closed_.pop_front();
    closed_.push_back(reader);
    for (auto& [job, readers] : renewed_ms_) readers.erase(reader);
    return free_unused();
  }
  void renew_as_of(uint64_t job, int64_t ago_ms, uint64_t reader = 0) {
    if (reader != 0 && std::ranges::count(closed_, reader) > 0) return;
    int64_t& renewed_ms = renewed_ms_[job].try_emplace(reader, INT64_MIN).first->second;
    renewed_ms = std::max(renewed_ms, served_ms_ - ago_ms);
  }
  // For look-ups, which begin again if their version has gone.
  void renew_briefly(uint64_t job) {
    constexpr int64_t kBriefMs = 1000;
    renew_as_of(job, lapse_ms() - kBriefMs);
  }
  void release(uint64_t job) { renewed_ms_.erase(job); }
  bool holds(uint64_t job) const { return renewed_ms_.contains(job); }
  const auto& all() const { return renewed_ms_; }
  int64_t served_ms() const { return served_ms_; }
  static int64_t lapse_ms() { return std::max(hastened(kPinMs), 8 * kLeaderStallMs); }

  // Call at each turn in which requests are served. Returns whether a pin has lapsed.
  bool age(int64_t now_ms) {
    served_ms_ += std::min(now_ms - std::exchange(aged_ms_, now_ms).value_or(now_ms), kLeaderStallMs);
    for (auto& [job, readers] : renewed_ms_)
      std::erase_if(readers, [&](const auto& pin) { return served_ms_ - pin.second >= lapse_ms(); });
    return free_unused();
  }

 private:
  bool free_unused() {
    return std::erase_if(renewed_ms_, [](const auto& job) { return job.second.empty(); }) > 0;
  }

  // By job and reader, on the clock of `served_ms_`.
  std::map<uint64_t, std::map<uint64_t, int64_t>> renewed_ms_;
  std::deque<uint64_t> closed_;  // the latest readers to end, whose openings may still be on their way
  int64_t served_ms_ = 0;
  std::optional<int64_t> aged_ms_;
};

}  // namespace prefixsort
