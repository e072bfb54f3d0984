#include "node/attempts.h"

#include "protocol/ids.h"

namespace prefixsort {

std::shared_ptr<Attempts::Attempt> Attempts::add(const pb::RunRange& command, std::shared_ptr<Task> task,
                                                 const Call& call) {
  auto budget = std::make_unique<AttemptBudget>(command.funds(), to_ids(command.source_set()).size());
  const std::lock_guard lock(mutex_);
  return attempts_[{call->charge.job, command.attempt()}] =
             std::make_shared<Attempt>(command.range(), std::move(task), std::move(budget), call);
}

void Attempts::finish(Attempt& attempt, const pb::RangeOutcome& outcome) {
  const std::string body = outcome.SerializeAsString();
  std::unique_lock lock(mutex_);
  attempt.task.reset();
  attempt.outcome = body;
  const Call call = std::exchange(attempt.call, nullptr);
  lock.unlock();  // answering wakes the network's thread, which takes this core and may need the lock
  if (call) call->answer(body);
}

void Attempts::await(uint64_t id, const Call& call) {
  const std::lock_guard lock(mutex_);
  const auto found = attempts_.find({call->charge.job, id});
  if (found == attempts_.end()) fail(Fault::kMissing, "the attempt is not known here");
  Attempt& attempt = *found->second;
  if (!attempt.task) return call->answer(attempt.outcome);
  attempt.call = call;
  attempt.task->resume();
}

void Attempts::detach_all() {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, attempt] : attempts_) {
    if (attempt->task) attempt->task->suspend();
    attempt->call.reset();
  }
}

void Attempts::resume_awaited(uint64_t job) {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, attempt] : attempts_) {
    if (name.first == job && attempt->task && attempt->call) attempt->task->resume();
  }
}

void Attempts::list(uint64_t job, pb::AuditReply& reply) {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, attempt] : attempts_) {
    if (name.first != job || !attempt->task) continue;
    pb::RunningAttempt& entry = *reply.add_running() = attempt->budget->so_far();
    entry.set_attempt(name.second);
    entry.set_range(attempt->range);
  }
}

void Attempts::forget(uint64_t job) {
  const std::lock_guard lock(mutex_);
  attempts_.erase(attempts_.lower_bound({job, 0}), attempts_.upper_bound({job, UINT64_MAX}));
}

}  // namespace prefixsort
