#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "exchange/attempt_budget.h"
#include "node/tasks.h"
#include "protocol/rpc.h"

namespace prefixsort {

// This node's attempts at ranges. What they have sent cannot be had back, so they outlive the leader's call,
// and any later leader can await them. Thread-safe.
class Attempts {
 public:
  struct Attempt {
    uint32_t range = 0;
    std::shared_ptr<Task> task;  // until it ends
    std::unique_ptr<AttemptBudget> budget;
    std::shared_ptr<Incoming> call;
    std::string outcome;
  };
  using Call = std::shared_ptr<Incoming>;

  std::shared_ptr<Attempt> add(const pb::RunRange& command, std::shared_ptr<Task> task, const Call& call);
  void finish(Attempt& attempt, const pb::RangeOutcome& outcome);
  // Lets the attempt go on, and answers the call with its outcome. Throws kMissing.
  void await(uint64_t id, const Call& call);
  // No leader waits for them now, so they send nothing more for sorting until one does.
  void detach_all();
  // Lets those go on that a leader waits for. An origin that was away may have refused them by an old audit.
  void resume_awaited(uint64_t job);
  void list(uint64_t job, pb::AuditReply& reply);
  void forget(uint64_t job);

 private:
  std::mutex mutex_;
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<Attempt>> attempts_;  // by job and id
};

}  // namespace prefixsort
