#pragma once

#include "job/sourcing.h"

namespace prefixsort {

// How finely to cut a job, and what its planning may cost.
struct Sizing {
  uint64_t ranges = 1;
  uint64_t splitter_bytes = 0;
  uint64_t model_bytes = 0;  // of each of the two models; 0 for none
  bool whole_keys = false;   // wanted, where the bound allows
  pb::TakeSample sampling;
};

Sizing size_job(const Lineup& lineup, uint64_t nodes, uint64_t memory_bytes);

}  // namespace prefixsort
