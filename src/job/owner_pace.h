#pragma once

#include <cstdint>
#include <vector>

#include "job/job_setting.h"

namespace prefixsort {

// Keeps ranges away from the nodes that would hold a job up. Every range needs every origin, so the slowest
// origin sets the pace of all, and its core is better spent on serving. And near the end, a range on a slow
// owner would finish long after the rest. Units are the plan's weights.
class OwnerPace {
 public:
  explicit OwnerPace(const JobSetting& job);

  // Call before the rest, each time that ranges are to be handed out.
  void update(uint64_t unsafe_weight, uint64_t total_weight);
  void note_start(NodeId node, uint64_t weight);
  void note_end(NodeId node, uint64_t weight);
  void note_finish(NodeId node, uint64_t weight);

  bool may_own(NodeId node, unsigned load, uint64_t weight) const;
  // Whether an idle node would finish this one's ranges sooner than it will.
  bool lags(NodeId node) const;

 private:
  struct Owner {
    uint64_t open_weight = 0;
    uint64_t finished_weight = 0;
    std::optional<int64_t> strained_ms;  // when it last kept far more owners waiting than others did
  };

  void doubt_slow_sorters();
  void find_strained();
  int64_t calm_periods(NodeId node) const;

  const JobSetting& job_;
  std::vector<Owner> owners_;
  int64_t next_survey_ms_ = 0;
  size_t open_ranges_ = 0;
  size_t finished_ranges_ = 0;
  uint64_t finished_weight_ = 0;
  uint64_t unsafe_weight_ = 0;
  bool ending_ = false;
};

}  // namespace prefixsort
