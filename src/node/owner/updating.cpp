#include "node/owner/updating.h"

#include "base/log.h"
#include "delta/base_matcher.h"
#include "delta/range_update.h"
#include "node/copies/repairing.h"
#include "node/origin/removal_lists.h"
#include "node/owner/compactor.h"
#include "node/owner/remote_slices.h"
#include "node/owner/small_deltas.h"

namespace prefixsort {
namespace {

// The memory of an update. One that needs none of its worker's share lets the next range start, so that many
// ranges can share their calls.
struct Room {
  Room(NodeContext& node, const Task& task, const Segment& base, const pb::Update& update)
      : table_bytes(node.limits.merge_bytes) {
    // Each window of a range costs its own calls to every origin, so one that would need several borrows.
    const uint64_t wanted_bytes = (base.metadata().distinct_keys() + 1) * BaseMatcher::kBytesPerKey;
    // Among many nodes, so does any but a tiny one, since the workers are too few to fill a call.
    const bool among_many = node.cluster.get()->nodes.size() / 8 > node.limits.ranges_at_once;
    if (!update.extends_base() && wanted_bytes > (among_many ? table_bytes / 8 : table_bytes)) {
      const uint64_t cursor_bytes = (3 * kMaxKeyBytes) + base.deltas_cursor_bytes();
      const uint64_t bytes = std::min(wanted_bytes, node.limits.sort_bytes / 2);
      // Other loans soon end, unless their ranges wait for an origin that is gone.
      int64_t moving_ms = steady_ms();
      loan = node.sort_memory.borrow(std::min(bytes + cursor_bytes, node.limits.sort_bytes), [&] {
        task.check();
        if (node.waiting_ranges == 0) moving_ms = steady_ms();
        return steady_ms() - moving_ms < link_patience_ms(node.cluster.get()->nodes.size());
      });
      if (loan) table_bytes = bytes;
    }
    if ((loan || update.extends_base()) && node.limits.lets_ranges_wait) waiting.emplace();
  }

  uint64_t table_bytes;
  std::shared_ptr<void> loan;
  std::optional<Workers::Waiting> waiting;
};

pb::SegmentMetadata write_delta(NodeContext& node, uint64_t job, const pb::RunRange& command,
                                const Task& task, AttemptBudget& budget, pb::RangeOutcome& outcome,
                                std::unique_ptr<Medium> out) {
  const auto loaded = node.plan(job, command.plan_epoch());
  const Plan& plan = loaded->plan;
  const auto check = [&] { task.check(); };
  const auto removals = command.has_listed()     ? fetch_listed_keys(node, job, command.listed(), check)
                        : command.has_removals() ? fetch_removals(node, job, check)
                                                 : nullptr;
  const Ids sources = to_ids(command.source_set());
  const Segment base = node.store.open_segment(command.update().base());
  const Room room(node, task, base, command.update());
  Puller::Update turns(node.puller);
  const auto connect = [&](pb::SliceRequest opening) {
    opening.set_range(command.range());
    opening.set_plan_epoch(command.plan_epoch());
    return std::make_unique<RemoteSlices>(
        node, task, job, sources, std::move(opening),
        RemoteSlices::Accounting{budget, outcome, node.limits.packet_bytes_for(plan.packing), !command.race(),
                                 &turns});
  };
  RangeUpdate update(base, node.buffers,
                     {Bounds::of_range(plan.splitters, command.range()), command.layout(), plan.packing,
                      sources.size(), command.attempt(), connect, check, !room.loan});
  const int64_t started_ms = steady_ms();
  if (!command.update().sieve_secret().empty()) {
    update.fetch_changes(command.update().sieve_secret(), room.table_bytes);
  } else if (command.update().extends_base()) {
    update.fetch_additions();
  } else {
    update.compare(plan.secret, room.table_bytes);
  }
  const int64_t fetched_ms = steady_ms();
  pb::SegmentMetadata metadata;
  metadata.set_range(command.range());
  *metadata.mutable_input() = command.input();
  *metadata.mutable_parent() = command.update().base();
  metadata.set_sort_bytes(budget.spending().sort_bytes());
  update.write(std::move(out), removals.get(), command.update().same_shape(), metadata);
  // Appends come many times a second, and their lines in the log would outgrow the table.
  constexpr uint64_t kLeastLoggedKeys = 1000;
  if (command.update().extends_base() && !command.has_removals() &&
      metadata.change().added_keys() < kLeastLoggedKeys)
    return metadata;
  log("range_updated", "job {}: range {}: changes fetched in {} ms, and applied in {} ms; {} keys added",
      job_name(job), command.range(), fetched_ms - started_ms, steady_ms() - fetched_ms,
      metadata.change().added_keys());
  return metadata;
}

// A delta that is being written. It gets a file only once it is no longer small.
class DeltaDraft : public Medium {
 public:
  DeltaDraft(std::string& small, uint64_t most_bytes, const Draft& large)
      : small_(small), most_bytes_(most_bytes), large_(large) {}

  const Path& path() const override { return large_.path(); }
  uint64_t size() const override { return 0; }
  void read_at(uint64_t /*offset*/, char* /*out*/, size_t /*size*/) const override {
    invariant(false, "a draft is only written");
  }
  void append(std::string_view bytes) override {
    if (!file_ && small_.size() + bytes.size() > most_bytes_) {
      file_ = medium_of(File::create(path()));
      file_->append(std::exchange(small_, {}));
    }
    if (file_) return file_->append(bytes);
    small_ += bytes;
  }
  void finish() override {
    if (file_) file_->finish();
  }

 private:
  std::string& small_;
  uint64_t most_bytes_;
  const Draft& large_;
  std::unique_ptr<Medium> file_;
};

// Stores what `write` makes, here and on the base's other holder.
void store_delta(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                 pb::RangeOutcome& outcome,
                 const std::function<pb::SegmentMetadata(std::unique_ptr<Medium>)>& write) {
  DeltaGroups::Ticket ticket(node.delta_groups, job);
  SmallDelta delta{.task = task, .is_repeated = command.funds().earlier().recovery_begun()};
  const auto model = node.plan(job, command.plan_epoch())->plan.packing.model;
  std::string small;
  const Draft large(node.store.draft_path());
  const pb::SegmentMetadata metadata = node.store.check_on_failure(command.update().base(), [&] {
    return write(std::make_unique<DeltaDraft>(small, SmallDelta::kMostBytes + model->stored().size(), large));
  });
  const pb::FileName name = file_name(job, pb::KIND_SEGMENT, command.attempt());
  if (command.has_recovery_target() && !metadata.change().none()) {
    outcome.mutable_spending()->set_recovery_begun(true);
    delta.target = command.recovery_target();
  }
  if (!small.empty()) {
    delta.member = Member::of(std::move(small));
    if (delta.member.model->id() != model->id()) delta.member.drop_model();
    task.check();
    store_small_delta(node, job, ticket, delta);
    if (delta.receipt) {
      pb::SegmentMetadata& there =
          *(*outcome.add_receipts() = *delta.receipt).mutable_info()->mutable_segment();
      there = metadata;
      if (delta.receipt->info().segment().has_parent())
        *there.mutable_parent() = delta.receipt->info().segment().parent();
    }
  } else {
    ticket.give_up();
    try {
      const Charge charge{job, Counter::kReplication, false, delta.is_repeated};
      if (delta.target) *outcome.add_receipts() = send_draft(node, large, name, *delta.target, charge, task);
    } catch (const Error& error) {
      log("delta_not_sent", "{}", error.what());  // the leader will see that it has one copy
    }
    task.check();
    node.accounts.save(job);  // so the counts of finished work outlive any crash
    node.store.publish(large.path(), name, {.reads_back = true});
  }
  *outcome.add_receipts() = node.receipt(name);
  limit_layers(node, name);
}

}  // namespace

void update_range(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                  AttemptBudget& budget, pb::RangeOutcome& outcome) {
  store_delta(node, job, command, task, outcome, [&](std::unique_ptr<Medium> out) {
    return write_delta(node, job, command, task, budget, outcome, std::move(out));
  });
}

void store_as_delta(NodeContext& node, uint64_t job, const pb::RunRange& command, const Task& task,
                    const Path& segment, const Bounds& bounds, pb::RangeOutcome& outcome) {
  store_delta(node, job, command, task, outcome, [&](std::unique_ptr<Medium> out) {
    const Segment whole({}, [&](const pb::FileName&) { return File::open(segment); });
    return write_as_delta(whole, bounds, node.store.open_segment(command.update().base()), command.update(),
                          std::move(out), [&] { task.check(); });
  });
  log("range_updated", "job {}: by heads: range {}", job_name(job), command.range());
}

}  // namespace prefixsort
