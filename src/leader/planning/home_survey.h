#pragma once

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Sources this unlike each other are partly in order: see `skew_of` in exchange/planning/sampling.h.
constexpr float kLeastOrderedSkew = 0.15F;

// Finds each range's *home*, the node that has read most of its keys, if there is one. It asks every origin
// for a small sample, and leaves the result in the job. An origin that does not answer soon is home to no
// range.
class HomeSurvey {
 public:
  HomeSurvey(RunningJob& job, const SourceSet& source_set, const pb::Plan& plan);

  // Call once the budget has the plan. Does nothing if it has begun already.
  void begin();

 private:
  struct Claim {
    NodeId node = kNoNode;  // that has the most
    double its_weight = 0;
    double all_weight = 0;
  };

  void take(NodeId origin, const Reply& reply);

  RunningJob& job_;
  KeyList splitters_;
  std::vector<Claim> claims_;      // by range
  std::map<NodeId, Ids> unasked_;  // sources, by origin
  uint64_t bytes_;
  size_t open_calls_ = 0;
};

}  // namespace prefixsort
