#pragma once

#include "job/copies/copy_checks.h"
#include "leader/jobs/running_job.h"

namespace prefixsort {

// A merge rests on every copy of the ranges in its gaps, so each must have passed a check, and be neither
// overdue nor changed since. Rather than name them all, it asks each node for the few that it has *doubts*
// of, and has those checked.
class BaseDoubts {
 public:
  explicit BaseDoubts(RunningJob& job) : job_(job) {}

  void advance();
  bool are_settled() const { return is_settled_; }

 private:
  struct Answer {
    bool is_awaited = false;
    bool is_new = false;
    int64_t rest_until_ms = 0;
    uint64_t world_version = 0;  // when it was asked for; 0 if there is none
    std::vector<pb::FileName> doubts;
  };

  void ask(NodeId node);

  RunningJob& job_;
  std::vector<Answer> answers_;  // by node
  CopyChecks checks_{job_.world, true};
  bool is_settled_ = true;
};

}  // namespace prefixsort
