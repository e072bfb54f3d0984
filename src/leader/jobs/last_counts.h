#pragma once

#include <set>

#include "leader/context.h"

namespace prefixsort {

// Completes the reports of jobs whose leader was lost between their verdict and the last count.
class LastCounts {
 public:
  explicit LastCounts(LeaderContext& context);

  // Call once the nodes have reported to this leader.
  void advance();
  const std::set<uint64_t>& jobs() const { return jobs_; }  // that are not complete yet

 private:
  LeaderContext& context_;
  std::set<uint64_t> jobs_;
  bool begun_ = false;
};

}  // namespace prefixsort
