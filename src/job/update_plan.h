#pragma once

#include "job/base.h"
#include "job/sizing.h"

namespace prefixsort {

// What the planner knows of a job with a base.
struct Night {
  const Base& base;
  const SourceSet& source_set;
  const KeyList& sample;
  bool extends_base = false;          // the sources have only keys to add; otherwise they have all
  std::optional<double> new_share;    // of the sources' keys that the base lacks, if a probe has drawn some
  uint64_t most_ranges = UINT64_MAX;  // that the leader has memory for
};

struct Update {
  std::optional<pb::Plan> plan;  // nothing if the job had better start from scratch
  std::string why_not;
};

// Keeps the base's ranges, so that their holders can update them in place. A range that has grown is split in
// place. One that is mostly new is cut up and sorted anew, which spreads it over the cluster. Empty ones are
// joined to a neighbour.
Update plan_update(const Night& night, ClusterShape cluster, const Sizing& sizing);

}  // namespace prefixsort
