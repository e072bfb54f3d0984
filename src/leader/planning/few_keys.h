#pragma once

#include "job/planning/gap_plan.h"
#include "leader/jobs/running_job.h"

namespace prefixsort {

// A merge with fewer keys than its base has ranges leaves many of those alone. To find out which, the leader
// fetches all keys to add or remove, in place of a sample. Now and then it does so for a larger append too.
class FewKeys {
 public:
  // Whether the job is such a merge, and its plan can spare the price of the keys out of `free_bytes`.
  static bool suit(const RunningJob& job, const SourceSet& source_set, uint64_t free_bytes);

  FewKeys(RunningJob& job, const SourceSet& source_set);

  bool done() const { return open_calls_ == 0; }
  bool has_all() const { return has_all_; }
  KeyList keys() const;
  const RemovedKeys& removed() const { return removed_; }

 private:
  void read(uint64_t source, const std::string& from);
  void read_removals();

  RunningJob& job_;
  std::map<std::string, uint64_t> weights_;
  RemovedKeys removed_;
  size_t open_calls_ = 0;
  bool has_all_ = true;
};

}  // namespace prefixsort
