#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <span>

#include "exchange/owner/attempt_budget.h"
#include "protocol/rpc.h"

namespace prefixsort {

// A long piece of work that the leader may call off.
class Task {
 public:
  Task(uint64_t job, uint64_t id) : job_(job), id_(id) {}

  // Throws kCancelled if it has been called off.
  void check() const;
  // Also throws if the leader has given up on `peer` or, unless `patient`, has seen it go down.
  void check(NodeId peer, bool patient = false) const;
  uint64_t id() const { return id_; }

  // A suspended attempt sends nothing for sorting, since no leader has that in its budget.
  bool suspended() const { return suspended_; }
  void suspend() const { suspended_ = true; }
  unsigned resumptions() const { return resumptions_; }
  std::unique_ptr<AttemptBudget> budget;  // of an attempt
  // A sort that gives its answer early is relied on from then on, so it outlives its leader.
  std::function<void()> early_answer;
  void answer_early() const {
    is_answered_ = true;
    early_answer();
  }
  bool is_answered() const { return is_answered_; }
  // Of a sort:
  int64_t began_ms = 0;
  bool is_beside = false;                           // another of its job, in a small share of memory
  std::atomic<bool> holds_up_another = false;       // of its job
  mutable std::atomic<bool> has_sequel = false;     // it leaves some of its splits to another
  mutable std::atomic<bool> has_long_keys = false;  // so its sort has begun again, into merged runs

 private:
  friend class Tasks;
  void resume();

  uint64_t job_;
  uint64_t id_;
  bool is_sort_ = false;
  uint64_t plan_epoch_ = 0;  // of an attempt
  std::atomic<bool> cancelled_ = false;
  mutable std::atomic<bool> is_answered_ = false;
  mutable std::mutex mutex_;
  pb::Cancel orders_;  // all so far
  mutable std::atomic<bool> suspended_ = false;
  std::atomic<unsigned> resumptions_ = 0;
  std::optional<uint32_t> range_;   // while it is an attempt that a leader can await
  std::shared_ptr<Incoming> call_;  // of the one that does
};

// The node's tasks, from their arrival until the last reference goes. What an attempt at a range has sent
// cannot be had back, so it outlives the leader's call, and any later leader can await it. Thread-safe.
class Tasks {
 public:
  using Call = std::shared_ptr<Incoming>;
  std::shared_ptr<Task> add(uint64_t job, uint64_t id = 0);
  std::shared_ptr<Task> add_sort(uint64_t job, uint64_t source, bool fits_beside);
  void cancel(uint64_t job, const pb::Cancel& order);
  void end_job(uint64_t job);
  // For a new leader. The attempts of the open jobs are only suspended, until it awaits them.
  void cancel_all(std::span<const uint64_t> open_jobs);
  bool runs(uint64_t job) { return !living(job).tasks.empty(); }
  size_t count() { return living().tasks.size(); }

  std::shared_ptr<Task> add_attempt(const pb::RunRange& command, const Call& call);
  void finish_attempt(Task& task, const pb::RangeOutcome& outcome);
  // Lets the attempt go on, and answers the call with its outcome. Throws kMissing.
  void await(uint64_t id, const Call& call);
  // Lets those go on that a leader waits for. An origin that was away may have refused them by an old audit.
  void resume_awaited(uint64_t job);
  void list_attempts(uint64_t job, pb::AuditReply& reply);

 private:
  struct Living {
    std::unique_lock<std::mutex> lock;
    std::vector<std::shared_ptr<Task>> tasks;
    auto begin() const { return tasks.begin(); }
    auto end() const { return tasks.end(); }
  };
  Living living(std::optional<uint64_t> job = std::nullopt);

  std::mutex mutex_;
  std::list<std::weak_ptr<Task>> tasks_;
  std::map<uint64_t, std::map<uint64_t, std::string>> outcomes_;  // by job and attempt
};

}  // namespace prefixsort
