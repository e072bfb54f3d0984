#pragma once

#include "job/budget/last_resort.h"

namespace prefixsort {

// Asks the nodes what a job has really sent, and which attempts they run. That is how a leader learns what
// an earlier leader or a silent node has spent, and it frees what worst-case prices have set aside.
//
// The first round lists the attempts, and has every origin stop serving the nodes that are down. The second
// reads the counters, which by then hold all that the first has listed.
class Auditor {
 public:
  // Called for an attempt that had lost its leader, and that the budget has taken on again.
  using Found = std::function<void(const OwnedAttempt&)>;
  Auditor(JobSetting& job, Found found) : job_(job), found_(std::move(found)) {}

  void advance();
  // Whether it is known what the nodes run. A range that seems idle may be under way until then.
  bool current() const { return job_.budget.audited() && !due_ && !(audit_ && audit_->was_due); }
  // One is needed, and cannot be paid for.
  bool overdue() const { return !current() && !audit_; }

 private:
  struct Audit {
    bool was_due = false;  // it is for more than a shortage, so the prices are stale
    size_t open_calls = 0;
    bool failed = false;
    std::vector<pb::RunningAttempt> running;
    std::map<uint64_t, NodeId> owners;  // by attempt
    uint64_t sent_bytes = 0;
    uint64_t plan_holders = 0;
  };
  bool pay();
  void ask(Audit& audit, bool counts);
  void take(Audit& audit, NodeId node, const Outcome& outcome);
  void conclude(Audit& audit);

  JobSetting& job_;
  Found found_;
  std::optional<Audit> audit_;  // while one is under way
  bool due_ = false;
  unsigned audits_ = 0;
  unsigned unpaid_audits_ = 0;  // since the nodes' counts were last found to be within what is proven
  LastResort beyond_surplus_;
  int64_t next_shortage_ms_ = 0;
  int64_t concluded_ms_ = 0;
  Ids down_;  // at the latest audit
  uint64_t plan_bytes_ = 0;
};

}  // namespace prefixsort
