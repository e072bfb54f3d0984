// The leader's commands that start, stop and count attempts at ranges.

#include <numeric>

#include "net/unsent_bytes.h"
#include "node/node.h"
#include "node/owner/base_keys.h"

namespace prefixsort {
namespace {

// No later count lowers a report, so this one has only what has left, and says if more of the exchange may
// follow. Copies are left out only while the job is not over, since another count is then due.
void leave_out_unsent(const pb::GetCounts& get, pb::NodeCounts& own) {
  const Traffic unsent = unsent_bytes(get.job(), !get.job_over());
  const auto less = [](uint64_t count, uint64_t bytes) { return count - std::min(count, bytes); };
  std::ranges::transform(own.sent(), unsent.sent, own.mutable_sent()->begin(), less);
  own.set_repeated_bytes(less(own.repeated_bytes(), unsent.repeated));
  own.set_lost(unsent.sent[index_of(Counter::kSort)] + unsent.sent[index_of(Counter::kReplication)] > 0);
}

}  // namespace

// Updates with only keys to add all start at once, and should ask each origin in one call.
void Node::start_attempt(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const pb::RunRange& command = request->run_range();
  const auto task = context_.tasks.add_attempt(command, call);
  const auto finish = [this, awaiting = std::weak_ptr(call)](Task& ended, pb::RangeOutcome& outcome) {
    if (const Call awaited = awaiting.lock()) membership_.add_heartbeat(*awaited, outcome);
    context_.tasks.finish_attempt(ended, outcome);
  };
  const auto attempt = std::make_shared<RangeAttempt>(call->charge.job, command, task, finish);
  if (!command.has_update() || command.update().by_heads()) return gatherer_.add(attempt);
  const bool joins_others = command.update().extends_base() && context_.limits.lets_ranges_wait;
  ranges_.post([this, attempt, expected = joins_others ? context_.puller.expect(task.get()) : nullptr] {
    run_update(context_, *attempt);
  });
}

pb::AuditReply Node::audit(uint64_t job, const pb::Audit& request) {
  const Ids down = to_ids(request.down());
  pb::AuditReply reply;
  if (request.counts()) {
    context_.tasks.resume_awaited(job);  // by now, every origin that is up has had the first round
    reply.set_sort_bytes(context_.accounts.sort_bytes(job, down));
    return reply;
  }
  slices_.fence(job, down);
  Ids owners = down;
  if (request.any_owner()) {
    owners.resize(context_.cluster.get()->nodes.size());
    std::iota(owners.begin(), owners.end(), 0);
  }
  Ids begun;
  std::ranges::set_union(slices_.ranges_served(job, owners), context_.accounts.ranges_begun_earlier(job),
                         std::back_inserter(begun));
  *reply.mutable_ranges_begun() = to_id_set(begun);
  context_.tasks.list_attempts(job, reply);
  if (const uint64_t epoch = context_.plans.latest_epoch(job); epoch != 0)
    reply.set_plan_bytes(context_.plan(job, epoch)->stored.size());
  return reply;
}

bool Node::route_attempt_command(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const uint64_t job = call->charge.job;
  switch (request->body_case()) {
    case pb::Request::kRunRange:
      start_attempt(call, request);
      return true;
    case pb::Request::kSetSources:
      answer(call, [&] { gatherer_.set_sources(job, request->set_sources()); });
      return true;
    case pb::Request::kAwaitRange:
      context_.tasks.await(request->await_range(), call);
      return true;
    case pb::Request::kProveBase:
      answer_on(ranges_, call, [=, this, task = context_.tasks.add(job)] {
        return prove_base(context_, job, request->prove_base(), *task);
      });
      return true;
    case pb::Request::kListRemovals:
      answer_on(ranges_, call, [=, this, task = context_.tasks.add(job)] {
        return list_removals(context_, job, request->list_removals(), *task);
      });
      return true;
    case pb::Request::kAudit:
      answer(call, [&] { return audit(job, request->audit()); });
      return true;
    case pb::Request::kCancel:
      answer(call, [&] { context_.tasks.cancel(job, request->cancel()); });
      return true;
    case pb::Request::kGetCounts:
      answer(call, [&] {
        const pb::GetCounts& get = request->get_counts();
        if (get.job_over()) end_job(get.job(), get.committed());
        context_.network.drop_stuck_bytes(get.job());
        if (get.job_over()) drop_stalled_exchange(get.job());
        pb::Counts counts = context_.accounts.counts(get);
        leave_out_unsent(get, *counts.mutable_own());
        context_.accounts.forget_old([&](uint64_t old) { return context_.store.has_any(old); });
        counts.set_inventory_version(context_.store.version());
        counts.set_busy(context_.tasks.runs(get.job()));
        return counts;
      });
      return true;
    default:
      return false;
  }
}

}  // namespace prefixsort
