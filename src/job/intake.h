#pragma once

#include <map>
#include <optional>
#include <vector>

#include "job/coverage.h"

namespace prefixsort {

// Keeps what each node receives near the mean. Ranges go out on demand, so a faster node gets more of them,
// but only up to a limit. Units are the plan's weights.
class Intake {
 public:
  Intake(JobSetting& job, const KeyList& splitters, uint64_t total_weight)
      : job_(job), splitters_(splitters), total_weight_(static_cast<double>(total_weight)) {}

  // Call before the rest, each time that ranges are to be handed out.
  void update(const SourceSet& source_set);

  bool may_own(NodeId node, uint64_t weight) const;
  // Chooses who holds the range's recovery file: the next in turn that has room for it.
  NodeId recovery_target(NodeId owner, uint32_t range, uint64_t weight);
  void add(NodeId owner, NodeId recovery_target, uint32_t range, uint64_t weight);

  const Coverage& spread() const { return *spread_; }

 private:
  bool has_room(NodeId node, double weight) const;
  // The keys on the owner's own machine go to the recovery file's holder instead.
  double recovery_weight(NodeId owner, uint32_t range, uint64_t weight) const;

  JobSetting& job_;
  const KeyList& splitters_;
  double total_weight_;
  std::string source_set_;  // the one that `spread_` is of, serialized
  std::optional<Coverage> spread_;
  std::map<uint32_t, Ids> positions_;  // by machine
  std::vector<double> received_;       // by node
  double mean_ = 0;
  double limit_ = 0;
  int64_t last_in_limit_ms_ = 0;
};

}  // namespace prefixsort
