#pragma once

#include "job/base.h"
#include "job/sizing.h"

namespace prefixsort {

// A second copy before commit costs what the first does, so beyond this a first night commits sooner.
constexpr double kMostNewShare = 0.45;

// What the planner knows of a job with a base.
struct Night {
  const Base& base;
  const SourceSet& source_set;
  const KeyList& sample;
  bool extends_base = false;          // the sources have only keys to add; otherwise they have all
  double new_share = 1;               // of the sources' keys, that the base lacks
  uint64_t most_ranges = UINT64_MAX;  // that the leader has memory for
};

// A night that compares keys then commits sooner from scratch, and any other by heads.
bool new_keys_outweigh_bound(const Night& night, ClusterShape cluster);

// Keeps the base's ranges, so that their holders can update them in place. A range that has grown is split in
// place. One that is mostly new is cut up and sorted anew, which spreads it over the cluster. Empty ones are
// joined to a neighbour. Returns nothing if the job had better start from scratch.
std::optional<pb::Plan> plan_update(const Night& night, ClusterShape cluster, const Sizing& sizing);

}  // namespace prefixsort
