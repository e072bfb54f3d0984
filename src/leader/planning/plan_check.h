#pragma once

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Nodes know a job's shared plans by these numbers. A leader shares two at most.
constexpr uint64_t first_plan_epoch(uint64_t leader_epoch) { return 2 * leader_epoch; }

// An early plan has seen most of the input. This samples the rest once it is read, and splits the ranges that
// it overloads. A failed call, a lack of bytes or a change of leader leaves the plan as it is, which costs
// only balance.
class PlanCheck {
 public:
  // `sampling` is the request that the plan was made by, when so many sources were `missing`.
  PlanCheck(RunningJob& job, pb::TakeSample sampling, uint64_t sampled_weight, uint64_t missing,
            pb::SharedPlan shared);

  // Does nothing if it has begun already.
  void begin(const SourceSet& source_set);
  // Returns true once the plan is final.
  bool advance();

 private:
  bool split(const KeyList& late);

  RunningJob& job_;
  pb::TakeSample sampling_;
  uint64_t sampled_weight_;
  uint64_t expected_sources_;
  pb::SharedPlan shared_;
  std::optional<PlanBudget> prices_;  // once it has begun
  std::optional<KeyList> late_;
};

}  // namespace prefixsort
