#include "node/updating.h"

#include "base/log.h"
#include "delta/base_matcher.h"
#include "delta/range_update.h"
#include "node/compactor.h"
#include "node/remote_slices.h"
#include "node/removal_lists.h"
#include "node/repairing.h"

namespace prefixsort {
namespace {

pb::SegmentMetadata write_delta(NodeContext& node, uint64_t job, const pb::RunRange& command,
                                const Task& task, AttemptBudget& budget, pb::RangeOutcome& outcome,
                                File out) {
  const auto loaded = node.plan(job, command.plan_epoch());
  const Plan& plan = loaded->plan;
  const auto check = [&] { task.check(); };
  const auto removals = command.has_listed()     ? fetch_listed_keys(node, job, command.listed(), check)
                        : command.has_removals() ? fetch_removals(node, job, check)
                                                 : nullptr;
  const Ids sources = to_ids(command.source_set());
  Puller::Update turns(node.puller);
  const auto connect = [&](pb::SliceRequest opening) {
    opening.set_range(command.range());
    opening.set_plan_epoch(command.plan_epoch());
    return std::make_unique<RemoteSlices>(
        node, task, job, sources, std::move(opening),
        RemoteSlices::Accounting{budget, outcome, node.limits.packet_bytes_for(plan.packing), !command.race(),
                                 &turns});
  };
  const Segment base = node.store.open_segment(command.update().base());
  RangeUpdate update(base, node.buffers,
                     {Bounds::of_range(plan.splitters, command.range()), command.layout(), plan.packing,
                      sources.size(), command.attempt(), connect, check});
  const int64_t started_ms = steady_ms();
  if (command.update().extends_base()) {
    update.fetch_additions();
  } else {
    // Each window of a range costs three calls to every origin, so one that would need several borrows
    // memory.
    const uint64_t own_bytes = node.limits.merge_bytes;
    const bool fits = base.metadata().distinct_keys() * BaseMatcher::kBytesPerKey < own_bytes;
    const std::shared_ptr<void> loan = fits ? nullptr : node.sort_memory.borrow();
    update.compare(plan.secret, own_bytes + (loan ? node.limits.sort_bytes / node.sort_memory.shares() : 0));
  }
  const int64_t fetched_ms = steady_ms();
  pb::SegmentMetadata metadata;
  metadata.set_range(command.range());
  *metadata.mutable_input() = command.input();
  *metadata.mutable_parent() = command.update().base();
  metadata.set_sort_bytes(budget.spending().sort_bytes());
  update.write(std::move(out), removals.get(), command.update().same_shape(), metadata);
  log("range_updated", "job {}: range {}: changes fetched in {} ms, and applied in {} ms; {} keys added",
      job_name(job), command.range(), fetched_ms - started_ms, steady_ms() - fetched_ms,
      metadata.change().added_keys());
  return metadata;
}

// Stores what `write` makes, here and on the base's other holder.
void store_delta(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                 pb::RangeOutcome& outcome, const std::function<pb::SegmentMetadata(File)>& write) {
  const Draft delta(node.store.draft_path());
  const pb::SegmentMetadata metadata =
      node.store.check_on_failure(command.update().base(), [&] { return write(File::create(delta.path())); });
  const pb::FileName name = file_name(job, pb::KIND_SEGMENT, command.attempt());
  try {
    if (command.has_recovery_target() && !metadata.change().none()) {
      outcome.mutable_spending()->set_recovery_begun(true);
      const Charge charge{job, Counter::kReplication, false, command.funds().earlier().recovery_begun()};
      pb::Parcel parcel;
      parcel.set_plan_epoch(command.plan_epoch());
      *outcome.add_receipts() =
          send_draft(node, delta, name, command.recovery_target(), charge, task, &parcel);
    }
  } catch (const Error& error) {
    // The leader will see that the delta has one copy.
    log("delta_not_sent", "{}", error.what());
  }
  task.check();
  node.store.publish(delta.path(), name);
  *outcome.add_receipts() = node.receipt(name);
  limit_layers(node, name);
}

}  // namespace

void update_range(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                  AttemptBudget& budget, pb::RangeOutcome& outcome) {
  store_delta(node, job, command, task, outcome, [&](File out) {
    return write_delta(node, job, command, task, budget, outcome, std::move(out));
  });
}

void store_as_delta(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                    const Path& segment, const Bounds& bounds, pb::RangeOutcome& outcome) {
  store_delta(node, job, command, task, outcome, [&](File out) {
    const Segment whole({}, [&](const pb::FileName&) { return File::open(segment); });
    return write_as_delta(whole, bounds, node.store.open_segment(command.update().base()), command.update(),
                          std::move(out), [&] { task.check(); });
  });
  log("range_updated", "job {}: by heads: range {}", job_name(job), command.range());
}

}  // namespace prefixsort
