#pragma once

#include <map>
#include <vector>

#include "job/job_setting.h"

namespace prefixsort {

// Asks the nodes what a job has really sent, and which attempts they run. That is how a leader learns what
// an earlier leader or a silent node has spent, and it frees what worst-case prices have set aside.
//
// The first round lists the attempts, and has every origin stop serving the nodes that are down. The second
// reads the counters, which by then hold all that the first has listed.
class Auditor {
 public:
  explicit Auditor(JobSetting& job) : job_(job) {}

  void advance();
  // Returns false if the task is not one of its own.
  bool settle(const Outcome& outcome);

  struct Found {
    NodeId node = kNoNode;
    uint64_t attempt = 0;
    uint32_t range = 0;
  };
  // Attempts that had lost their leader, and that the budget has taken on again.
  std::vector<Found> take_found() { return std::exchange(found_, {}); }
  // Whether it is known what the nodes run. A range that seems idle may be under way until then.
  bool current() const { return job_.budget.audited() && !due_ && (!urgent_ || tasks_.empty()); }
  // One is needed, and cannot be paid for.
  bool overdue() const { return !current() && tasks_.empty(); }

 private:
  void ask(bool counts);
  void conclude();

  JobSetting& job_;
  bool due_ = false;
  bool urgent_ = false;  // the one under way is for more than a shortage
  unsigned audits_ = 0;
  unsigned unpaid_audits_ = 0;
  int64_t next_shortage_ms_ = 0;
  int64_t concluded_ms_ = 0;
  Ids down_;
  std::map<uint64_t, NodeId> tasks_;
  bool counting_ = false;
  bool failed_ = false;
  std::vector<pb::RunningAttempt> running_;
  std::map<uint64_t, NodeId> owners_;  // by attempt
  uint64_t sent_bytes_ = 0;
  uint64_t plan_bytes_ = 0;
  uint64_t plan_holders_ = 0;
  std::vector<Found> found_;
};

}  // namespace prefixsort
