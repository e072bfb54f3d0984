#include "node/tasks.h"

#include <algorithm>

#include "protocol/ids.h"

namespace prefixsort {

void Task::check() const {
  if (cancelled_) fail(Fault::kCancelled, "the leader called the task off");
}

void Task::check(NodeId peer, bool patient) const {
  check();
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(orders_.needing(), peer) > 0 ||
      (!patient && std::ranges::count(orders_.down(), peer) > 0))
    fail(Fault::kCancelled, "the leader gave up on a node of the task");
}

void Task::resume() {
  ++resumptions_;
  suspended_ = false;
}

std::shared_ptr<Task> Tasks::add(uint64_t job, uint64_t id) {
  auto task = std::make_shared<Task>(job, id);
  const std::lock_guard lock(mutex_);
  tasks_.push_back(task);
  return task;
}

Tasks::Living Tasks::living(std::optional<uint64_t> job) {
  Living living{std::unique_lock(mutex_)};
  tasks_.remove_if([&](const std::weak_ptr<Task>& weak) {
    const auto task = weak.lock();
    if (task && (!job || task->job_ == *job)) living.tasks.push_back(task);
    return !task;
  });
  return living;
}

// A sort that waits for the plan must not keep one waiting that the plan needs.
std::shared_ptr<Task> Tasks::add_sort(uint64_t job, uint64_t source, bool fits_beside) {
  auto sort = add(job, source);
  for (const auto& task : living(job)) {
    if (task->is_sort_ && fits_beside) sort->is_beside = true;
    if (task->is_sort_ && !fits_beside) task->holds_up_another = true;
    task->is_sort_ |= task == sort;
  }
  return sort;
}

void Tasks::cancel(uint64_t job, const pb::Cancel& order) {
  for (const auto& task : living(job)) {
    if (std::ranges::count(order.tasks(), task->id_) > 0) task->cancelled_ = true;
    const std::lock_guard lock(task->mutex_);
    task->orders_.MergeFrom(order);
  }
}

void Tasks::end_job(uint64_t job) {
  const Living tasks = living(job);
  outcomes_.erase(job);
  for (const auto& task : tasks) {
    task->cancelled_ = true;
    task->range_.reset();
  }
}

void Tasks::cancel_all(std::span<const uint64_t> open_jobs) {
  for (const auto& task : living()) {
    const bool goes_on = task->range_ || task->is_answered_;
    if (!goes_on || std::ranges::count(open_jobs, task->job_) == 0) task->cancelled_ = true;
    if (task->range_) task->suspend();
    task->call_.reset();
  }
}

std::shared_ptr<Task> Tasks::add_attempt(const pb::RunRange& command, const Call& call) {
  auto task = add(call->charge.job, command.attempt());
  const std::lock_guard lock(mutex_);
  task->budget = std::make_unique<AttemptBudget>(command.funds(), to_ids(command.source_set()).size());
  task->range_ = command.range();
  task->plan_epoch_ = command.plan_epoch();
  task->call_ = call;
  return task;
}

void Tasks::finish_attempt(Task& task, const pb::RangeOutcome& outcome) {
  const std::string body = outcome.SerializeAsString();
  std::unique_lock lock(mutex_);
  if (std::exchange(task.range_, std::nullopt)) outcomes_[task.job_][task.id_] = body;
  const Call call = std::exchange(task.call_, nullptr);
  lock.unlock();  // answering wakes the network's thread, which takes this core and may need the lock
  if (call) call->answer(body);
}

void Tasks::await(uint64_t id, const Call& call) {
  const Living tasks = living(call->charge.job);
  for (const auto& task : tasks) {
    if (!task->range_ || task->id_ != id) continue;
    task->call_ = call;
    return task->resume();
  }
  if (!outcomes_[call->charge.job].contains(id)) fail(Fault::kMissing, "the attempt is not known here");
  call->answer(outcomes_[call->charge.job][id]);
}

void Tasks::resume_awaited(uint64_t job) {
  for (const auto& task : living(job)) {
    if (task->call_) task->resume();
  }
}

void Tasks::list_attempts(uint64_t job, pb::AuditReply& reply) {
  for (const auto& task : living(job)) {
    if (!task->range_) continue;
    pb::RunningAttempt& entry = *reply.add_running() = task->budget->so_far();
    entry.set_attempt(task->id_);
    entry.set_range(*task->range_);
    entry.set_plan_epoch(task->plan_epoch_);
  }
}

}  // namespace prefixsort
