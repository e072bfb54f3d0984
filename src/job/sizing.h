#pragma once

#include "exchange/key_list.h"
#include "job/plan_budget.h"

namespace prefixsort {

// How finely to cut a job, and what its planning may cost.
struct Sizing {
  uint64_t ranges = 1;  // if they can be paid for
  uint64_t splitter_bytes = 0;
  uint64_t model_bytes = 0;  // of each of the two models; 0 for none
  bool whole_keys = false;   // wanted, where the bound allows
  pb::TakeSample sampling;
};

Sizing size_job(const SourceSet& source_set, ClusterShape cluster, bool optimize_cpu = false);

// Cuts as many of the wanted ranges as the job can pay for. The source set's credit may have grown since
// `sizing`.
pb::Plan make_plan(const SourceSet& source_set, ClusterShape cluster, const Sizing& sizing,
                   const KeyList& sample);
// The most that its samples, models and splitters cost.
uint64_t planning_bytes(const SourceSet& source_set, ClusterShape cluster, const Sizing& sizing,
                        const pb::Plan& plan);

}  // namespace prefixsort
