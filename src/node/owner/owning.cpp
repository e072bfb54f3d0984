#include "node/owner/owning.h"

#include <thread>

#include "base/log.h"
#include "exchange/owner/range_pull.h"
#include "exchange/slice_budget.h"
#include "node/copies/repairing.h"
#include "node/owner/updating.h"

namespace prefixsort {
namespace {

void publish_segment(NodeContext& node, const Draft& segment, const pb::FileName& name,
                     pb::RangeOutcome& outcome) {
  node.accounts.save(name.job());  // so the counts of finished work outlive any crash
  node.store.publish(segment.path(), name, {.reads_back = true});
  *outcome.add_receipts() = node.receipt(name);
  std::error_code unknown;
  const uint64_t free_bytes = std::filesystem::space(node.store.scratch(), unknown).available;
  if (!unknown) outcome.set_free_megabytes(static_cast<uint32_t>(free_bytes >> 20));
}

Ids sources_on_this_machine(const NodeContext& node, const Ids& source_set) {
  const auto cluster = node.cluster.get();
  Ids found;
  for (const uint64_t source : source_set) {
    if (cluster->nodes.at(origin_of(source)).machine == cluster->nodes[node.self.node].machine)
      found.push_back(source);
  }
  return found;
}

MemoryLoan borrow_from_sort(NodeContext& node) {
  if (node.is_overdrawn()) return {};
  MemoryLoan loan{node.sort_memory.borrow()};
  if (loan.token) loan.bytes = node.limits.sort_bytes / node.sort_memory.shares();
  return loan;
}

}  // namespace

void merge_range(NodeContext& node, RangeAttempt& attempt) {
  const uint64_t job = attempt.job;
  const pb::RunRange& command = attempt.command;
  const Task& task = *attempt.task;
  const AttemptBudget& budget = *task.budget;
  pb::RangeOutcome& outcome = attempt.outcome;
  task.check();
  const Packing& packing = attempt.loaded->plan.packing;
  const Bounds bounds = Bounds::of_range(attempt.loaded->plan.splitters, command.range());
  const Ids source_set = to_ids(command.source_set());

  const Draft segment(node.store.draft_path());
  const Draft recovery(node.store.draft_path());
  // A segment that only serves to make a delta is not packed.
  const auto& model = command.has_update() ? KeyModel::none() : packing.model;
  {
    RemoteSlices& channel = *attempt.channel;
    RangePull pull(channel, *attempt.kept, node.buffers, packing,
                   std::bind_front(borrow_from_sort, std::ref(node)));
    const int64_t started_ms = attempt.began_ms;
    pull.settle_order(bounds);
    const int64_t settled_ms = steady_ms();
    std::optional<RecoveryWriter> recovery_writer;
    if (command.has_recovery_target() && !command.has_update()) {
      recovery_writer.emplace(File::create(recovery.path()), source_set,
                              sources_on_this_machine(node, source_set), model);
    }
    SegmentWriter writer(
        node.create_cold(segment),
        {.bounds = bounds,
         .layout = command.layout(),
         .model = model,
         .codec = command.has_update() ? Codec::kNone : Codec::kLight,
         .all_new = command.uses_base() && command.base_slices().empty(),
         .first_base_position = static_cast<uint32_t>(source_set.size() - command.base_slices_size()),
         .recovery = recovery_writer ? &*recovery_writer : nullptr,
         .turns = &node.long_key_turns,
         .check = [&] { task.check(); }});
    pull.merge(writer);
    pb::SegmentMetadata metadata;
    metadata.set_range(command.range());
    if (!command.uses_base()) *metadata.mutable_source_set() = command.source_set();
    if (command.uses_base()) *metadata.mutable_change() = channel.removed();
    *metadata.mutable_input() = command.input();
    metadata.set_sort_bytes(budget.spending().sort_bytes());
    metadata.set_tie_rounds(pull.tie_rounds());
    writer.finish(metadata);
    log("range_done",
        "range {}: ordered in {} ms and {} tie rounds, written in {} ms; {} of {} slices came whole{}",
        command.range(), settled_ms - started_ms, pull.tie_rounds(), steady_ms() - settled_ms,
        pull.whole_slices(), source_set.size(),
        packing.has_tail_code() ? "; CDX lines were folded by a tail code" : "");
    for (const NodeId origin : outcome.troubled()) {
      log("slice_asked_again", "job {}: range {} was finished after node {} was asked again", job_name(job),
          command.range(), origin);
    }
  }
  attempt.channel.reset();
  attempt.kept.reset();
  if (command.has_update()) return store_as_delta(node, job, command, task, segment.path(), bounds, outcome);

  try {
    if (command.has_recovery_target()) {
      outcome.mutable_spending()->set_recovery_begun(true);
      const Charge charge{
          job, Counter::kReplication, false,
          command.funds().earlier().recovery_begun() || budget.repeats(Counter::kReplication)};
      *outcome.add_receipts() = send_draft(node, recovery, new_recovery_name(job, command.attempt()),
                                           command.recovery_target(), charge, task);
    }
  } catch (const Error& error) {
    // The segment is worth keeping: the leader will see that it lacks a recovery file, and name another
    // holder.
    log("recovery_file_not_sent", "{}", error.what());
  }
  task.check();
  publish_segment(node, segment, file_name(job, pb::KIND_SEGMENT, command.attempt()), outcome);
}

void dial_origins(NodeContext& node, const pb::FileName& source, const Task& task) try {
  const uint64_t nodes = node.cluster.get()->nodes.size();
  const uint64_t paid =
      early_handshakes_bytes(node.store.info(source).source().prefix_credit()) / kHandshakeBytes;
  for (uint64_t step = 1; step < nodes && step <= paid; ++step) {
    task.check();
    node.network.dial(static_cast<NodeId>((node.self.node + step) % nodes), {source.job(), Counter::kSort});
    std::this_thread::sleep_for(std::chrono::milliseconds(3));
  }
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the job has ended
}

void note_failure(const NodeContext& node, const std::exception& error, pb::RangeOutcome& outcome) {
  outcome.set_error(outcome.has_culprit() ? error.what() : fmt::format("{}: {}", node.name, error.what()));
  outcome.set_fault(static_cast<uint32_t>(fault_of(error)));
}

void fetch_plan(NodeContext& node, RangeAttempt& attempt) {
  attempt.task->check();
  attempt.work = node.accounts.begin_range(attempt.job, attempt.command.range());
  attempt.lacks_plan = true;
  attempt.loaded = node.plan(attempt.job, attempt.command.plan_epoch());
  attempt.lacks_plan = false;
}

void end_attempt(RangeAttempt& attempt) {
  attempt.channel.reset();
  attempt.kept.reset();
  attempt.work.reset();
  // Only an audit can tell what a failed fetch of the plan has cost.
  if (!attempt.lacks_plan) attempt.outcome.mutable_spending()->MergeFrom(attempt.task->budget->spending());
  attempt.finish(*attempt.task, attempt.outcome);
}

void run_update(NodeContext& node, RangeAttempt& attempt) {
  try {
    fetch_plan(node, attempt);
    update_range(node, attempt.job, attempt.command, *attempt.task, *attempt.task->budget, attempt.outcome);
  } catch (const std::exception& error) {
    note_failure(node, error, attempt.outcome);
  }
  end_attempt(attempt);
}

}  // namespace prefixsort
