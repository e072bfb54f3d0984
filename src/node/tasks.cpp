#include "node/tasks.h"

#include <algorithm>

#include "base/error.h"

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

std::shared_ptr<Task> Tasks::add(uint64_t job, uint64_t id) {
  auto task = std::make_shared<Task>(job, id);
  const std::lock_guard lock(mutex_);
  tasks_.push_back(task);
  return task;
}

std::vector<std::shared_ptr<Task>> Tasks::living() {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Task>> living;
  tasks_.remove_if([&](const std::weak_ptr<Task>& weak) {
    auto task = weak.lock();
    if (task) living.push_back(task);
    return !task;
  });
  return living;
}

void Tasks::cancel(uint64_t job, const pb::Cancel& order) {
  for (const auto& task : living()) {
    if (task->job_ != job) continue;
    if (std::ranges::count(order.tasks(), task->id_) > 0) task->cancelled_ = true;
    const std::lock_guard lock(task->mutex_);
    task->orders_.MergeFrom(order);
  }
}

void Tasks::cancel_job(uint64_t job) {
  for (const auto& task : living()) {
    if (task->job_ == job) task->cancelled_ = true;
  }
}

void Tasks::cancel_all(std::span<const uint64_t> open_jobs) {
  for (const auto& task : living()) {
    if (!task->suspended() || std::ranges::count(open_jobs, task->job_) == 0) task->cancelled_ = true;
  }
}

bool Tasks::runs(uint64_t job) {
  return std::ranges::any_of(living(), [&](const auto& task) { return task->job_ == job; });
}

size_t Tasks::count() { return living().size(); }

}  // namespace prefixsort
