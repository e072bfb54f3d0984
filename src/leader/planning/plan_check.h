#pragma once

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Nodes know a job's shared plans by these numbers. A leader shares two at most.
constexpr uint64_t first_plan_epoch(uint64_t leader_epoch) { return 2 * leader_epoch; }

// An early plan has seen most of the input. This samples the rest once it is read, and splits the ranges that
// it overloads. The job's stored report says whether that is still to be done, so the next leader knows.
// A failed call or a lack of bytes leaves the plan as it is, which costs only balance.
class PlanCheck {
 public:
  // Open attempts have slices that are packed by the model of `shared`, so if it is not given, it is fetched.
  PlanCheck(RunningJob& job, std::optional<pb::SharedPlan> shared);

  // Does nothing if it has begun already.
  void begin(const SourceSet& source_set);
  // Returns true once the plan is final.
  bool advance();

 private:
  void fetch_plan(const std::function<void()>& then);
  void sample(const Ids& late, pb::TakeSample take);
  bool split(const KeyList& late);

  RunningJob& job_;
  std::optional<pb::SharedPlan> shared_;
  std::optional<PlanBudget> prices_;  // once it has begun
  std::optional<KeyList> late_;
};

}  // namespace prefixsort
