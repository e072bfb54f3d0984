#pragma once

#include <optional>

#include "job/scheduler.h"
#include "job/sourcing.h"

namespace prefixsort {

// The coordinator of one job, as a pure state machine: events in, commands out.
class JobMachine {
 public:
  explicit JobMachine(JobSetting setting);

  // Events. Changes to the world and to the files need none: `advance` sees them.
  void set_input(const pb::JobInput& input) {
    job_.input = input;
    sourcing_.look_again();
  }
  void set_plan(const pb::Plan& stored_plan) { scheduler_.emplace(job_, stored_plan); }
  void plan_is_shared(uint64_t epoch) { job_.plan_epoch = epoch; }
  void note_crash() { job_.crashed = true; }
  // What the plan for these sources has left of its budget, and its size as the nodes fetch it.
  void plan_is_priced(const Ids& sources, uint64_t unspent_bytes, uint64_t plan_bytes);
  // For a command that the driver must send again, or an owner that asks for more.
  bool pay(uint64_t bytes) { return job_.pay(bytes); }
  void task_returned(uint64_t task);
  void task_settled(const Outcome& outcome, int64_t now_ms);

  std::vector<NodeCommand> advance(int64_t now_ms);

  // What the machine wants of its driver, as of the last `advance`.
  const std::string& failure() const { return job_.failure; }
  // A node to declare lost, because the job cannot pay to do its work again. Call `note_crash` after that.
  NodeId condemned() const { return job_.crashed ? kNoNode : job_.condemned; }
  // What to plan by: the source set, or what is there of it if the rest stays away.
  const std::optional<SourceSet>& plan_basis() const {
    return goes_ahead() ? sourcing_.present() : source_set();
  }
  bool wants_plan() const {
    return job_.plan_epoch == 0 && plan_basis() && (!scheduler_ || scheduler_->needs_source_set());
  }
  // Every range survives the loss of any one machine, and all that this rests on is synced.
  bool can_commit() const;

  const std::optional<SourceSet>& source_set() const { return sourcing_.source_set(); }
  const Ids& sources() const { return sourcing_.members(); }  // of the latest source set, with the empty ones
  const std::optional<Scheduler>& scheduler() const { return scheduler_; }
  bool crashed() const { return job_.crashed; }
  bool waiting() const { return !waiting_for_.empty(); }
  void describe_progress(pb::JobView& view) const;

 private:
  bool goes_ahead() const;
  void count_votes();
  void find_straggler();
  void watch_patience();

  JobSetting job_;
  Sourcing sourcing_;
  std::optional<Scheduler> scheduler_;
  std::string waiting_for_;
  int64_t waiting_since_ms_ = 0;
  std::vector<NodeId> stragglers_;
  NodeId suspect_ = kNoNode;
  int64_t suspect_since_ms_ = 0;
  int64_t next_poll_ms_ = 0;
};

}  // namespace prefixsort
