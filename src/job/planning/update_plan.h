#pragma once

#include <span>

#include "job/planning/base.h"
#include "job/planning/sizing.h"

namespace prefixsort {

// What the planner knows of a job with a base.
struct Night {
  const Base& base;
  const SourceSet& source_set;
  const KeyList& sample;
  bool extends_base = false;          // the sources have only keys to add; otherwise they have all
  std::optional<double> new_share;    // of the sources' keys that the base lacks, if a probe has drawn some
  uint64_t most_ranges = UINT64_MAX;  // that the leader has memory for
  // In a merge, for each of the base's ranges: the prefixes of its keys that stay, if they have been proven.
  std::span<const uint64_t> base_credits;
  bool may_join = false;  // nothing else is left that could pay for the base's ranges
};

struct Update {
  std::optional<pb::Plan> plan;  // nothing if the job had better start from scratch
  std::string why_not;
  uint64_t wanted_bytes = 0;  // or if a merge cannot afford one: the credits that would amply do
};

// Keeps the base's ranges, so that their holders can update them in place. A range that has grown is split in
// place. One that is mostly new is cut up and sorted anew, which spreads it over the cluster. Empty ones are
// joined to a neighbour. A merge that cannot afford the ranges joins others too, and sorts them anew.
Update plan_update(const Night& night, ClusterShape cluster, const Sizing& sizing);

// One range of the base tonight. Sizes are front-coded bytes, by estimate.
struct Drift {
  double before = 0;
  double input = 0;  // of the sources
  double added = 0;
  double size = 0;
};

// The mean size of a range.
struct Grain {
  double wanted_bytes = 0;  // tonight
  double usual_bytes = 0;   // on a first night
};
Grain grain_for(const Night& night, const Drift& all, ClusterShape cluster);

// Whether the pieces of a small range get new owners.
bool deals_pieces(const Night& night, ClusterShape cluster);

// Which of the base's ranges a night cuts up.
class CutRule {
 public:
  CutRule(const Night& night, Grain grain, const Drift& all);

  bool is_flooded(const Drift& range) const {
    return range.added > std::max(range.before, grain_.wanted_bytes);
  }
  bool cuts(const Drift& range);  // for each in turn
  uint32_t weight_of(double bytes) const;

 private:
  Grain grain_;
  double outsize_bytes_;
  double splittable_bytes_;
};

// Says in the plan how the night's changes may travel within the bound.
void price_changes(pb::Plan& plan, const Night& night, ClusterShape cluster);

// What it costs to name the base's segments, if the plan joins them.
uint64_t joined_names_bytes(const Base& base, const pb::Plan& plan, uint64_t nodes);

}  // namespace prefixsort
