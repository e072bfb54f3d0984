#include "job/scheduling/restorer.h"

#include <algorithm>

#include "exchange/planning/plan.h"
#include "job/scheduling/safety.h"
#include "protocol/rpc.h"
#include "protocol/straggling.h"

namespace prefixsort {

Restorer::Restorer(JobSetting& job, const pb::Plan& plan)
    : job_(job),
      spans_(parse<pb::BackupSpans>(plan.backup_spans())),
      splitters_(plan.splitters()),
      ranges_(spans_.spans_size()) {
  if (ranges_.size() != splitters_.size() + 1) fail(Fault::kUsage, "a restore needs a span for each range");
  for (const pb::BackupSpan& span : spans_.spans()) totals_ += to_totals(span.totals());
  if (!job.base) return;
  for (size_t number = 0; const auto& overlap : job.base->overlaps(plan)) {
    if (overlap && overlap->all.size() == 1) {
      const bool same_parts =
          job.base->version.record.spec().layout().part_bytes() == job.record.spec().layout().part_bytes();
      ranges_[number].base = job.base->version.file(overlap->range);
      ranges_[number].same_shape = overlap->same_bounds && same_parts;
    }
    ++number;
  }
}

// A pass takes about a microsecond a range, so they are spaced out. None is left out before the commit.
void Restorer::advance() {
  if (!is_safe_ && job_.now_ms() < next_review_ms_) return;
  next_review_ms_ = job_.now_ms() + (std::ssize(ranges_) / 256);
  loads_.resize(job_.nodes());
  fetchers_.clear();
  std::set<NodeId> hung;
  for (NodeId node = 0; node < job_.nodes(); ++node) {
    if (can_fetch(node)) fetchers_.push_back(node);
    if (!job_.world.nodes[node].can_sort()) hung.insert(node);
  }
  job_.blocked = fetchers_.empty() ? job_.describe_hangs(hung) : "";
  straggling_ms_ = straggling_ms(took_ms_);
  has_room_ = true;
  is_safe_ = true;
  safe_bytes_ = 0;
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    const bool is_safe = review(number);
    is_safe_ &= is_safe;
    if (is_safe) safe_bytes_ += spans_.spans(static_cast<int>(number)).totals().bytes();
  }
  checks_.start(job_.commands, Counter::kReplication);
}

bool Restorer::can_fetch(NodeId node) const {
  return job_.picker.trusted(node) && job_.world.nodes[node].can_sort() && node != job_.world.spared;
}

const std::vector<NodeId>& Restorer::base_holders(const Range& range) const {
  if (range.base.job() == 0 || !job_.base) return kNoHolders;
  return job_.base->version.files.at(range.base.job())->holders(pb::KIND_SEGMENT, range.base.id());
}

// A restore may be meant to mend the base, so all that it keeps of that is read. A copy that fails is set
// aside.
bool Restorer::are_checked(const std::vector<NodeId>& holders, const pb::FileName& name) {
  return std::ranges::count_if(holders, [&](NodeId node) {
           return job_.world.keeps(node) && !checks_.require(node, name);
         }) == 0;
}

bool Restorer::review(uint32_t number) {
  Range& range = ranges_[number];
  Assessment best;
  if (const auto found = job_.files.attempts_of_range.find(number);
      found != job_.files.attempts_of_range.end()) {
    for (const uint64_t attempt : found->second) {
      Assessment state = assess_copies(job_.world, job_.files.holders(pb::KIND_SEGMENT, attempt));
      if (state.safety < best.safety) std::tie(best, range.winner) = std::pair(std::move(state), attempt);
    }
  }
  if (best.safety == Safety::kLost) {
    if (std::ranges::none_of(range.working, std::bind_front(&Restorer::can_fetch, this))) {
      fetch(number);
    } else if (range.working.size() == 1 && job_.now_ms() - range.started_ms > straggling_ms_) {
      fetch(number, *range.working.begin());
    }
    return false;
  }
  const JobFiles::Attempt& made = job_.files.attempts.at(range.winner);
  range.is_unchanged =
      made.metadata().change().none() && machines_keeping(job_.world, base_holders(range)) == 2;
  if (range.is_unchanged) return are_checked(base_holders(range), range.base);
  if (best.safety == Safety::kMirrored) {
    return range.base.job() == 0 ||
           are_checked(made.copies, file_name(job_.record.id(), pb::KIND_SEGMENT, range.winner));
  }
  if (!range.working.contains(best.node)) copy(number, best.node);
  return false;
}

// A machine's nodes may share a full disk, a lost mount or stale keys.
size_t Restorer::strikes(const Range& range, NodeId node) const {
  return range.failed_on.count(node) + std::ranges::count_if(range.failed_on, [&](NodeId failed) {
           return job_.world.machine(failed) == job_.world.machine(node);
         });
}

// A holder of the base is waited for, unless all have failed at it. So is a node with the fewest strikes.
void Restorer::fetch(uint32_t number, NodeId rival) {
  Range& range = ranges_[number];
  const auto may_fetch = [&](NodeId node) {
    return can_fetch(node) && (rival == kNoNode || job_.world.machine(node) != job_.world.machine(rival));
  };
  const auto is_fresh = [&](NodeId node) { return may_fetch(node) && strikes(range, node) == 0; };
  const bool uses_base = range.failed_on.size() < 2 && std::ranges::any_of(base_holders(range), is_fresh);
  if (!uses_base && !has_room_) return;
  size_t fewest = 0;
  if (!uses_base && rival == kNoNode && !range.failed_on.empty()) {
    fewest = SIZE_MAX;
    for (const NodeId node : fetchers_) fewest = std::min(fewest, strikes(range, node));
  }
  NodeId best = kNoNode;
  const auto load_of = [&](NodeId node) { return std::pair(loads_[node].fetches, loads_[node].segments); };
  for (const NodeId node : uses_base ? base_holders(range) : fetchers_) {
    if (may_fetch(node) && strikes(range, node) == fewest && job_.picker.rested(node) &&
        loads_[node].fetches < job_.range_slots && (best == kNoNode || load_of(node) < load_of(best)))
      best = node;
  }
  if (best == kNoNode) {
    has_room_ &= uses_base || rival != kNoNode || !range.failed_on.empty();
    return;
  }
  races_ += rival == kNoNode ? 0 : 1;
  pb::RestoreRange restore;
  restore.set_place(job_.record.spec().input());
  *restore.mutable_span() = spans_.spans(static_cast<int>(number));
  *restore.mutable_bounds() = Bounds::of_range(splitters_, number).to_message();
  restore.set_range(number);
  restore.set_attempt(attempt_id(job_.epoch, ++attempts_));
  *restore.mutable_layout() = job_.record.spec().layout();
  *restore.mutable_table() = to_message(totals_);
  if (uses_base) *restore.mutable_base() = range.base;
  restore.set_same_shape(range.same_shape);
  NodeCommand command{.node = best};
  command.request.set_restore_range(restore.SerializeAsString());
  ++loads_[best].segments;
  start(number, std::move(command), &Load::fetches);
}

// None while a node with fewer strikes rests.
NodeId Restorer::target_after_failure(const Range& range, NodeId from) {
  NodeId best = job_.picker.recovery_target(from, [&](NodeId node) { return strikes(range, node); });
  for (const NodeId node : fetchers_) {
    if (best != kNoNode && job_.world.machine(node) != job_.world.machine(from) &&
        strikes(range, node) < strikes(range, best))
      best = node;
  }
  return job_.picker.rested(best) ? best : kNoNode;
}

void Restorer::copy(uint32_t number, NodeId from) {
  constexpr unsigned kCopiesPerNode = 3;
  if (loads_[from].copies >= kCopiesPerNode || !job_.picker.rested(from)) return;
  Range& range = ranges_[number];
  NodeId target = job_.picker.mirror_target(from, [&](NodeId node) { return loads_[node].segments; });
  for (const NodeId node : base_holders(range)) {
    if (job_.picker.usable(node) && job_.world.copy_sets.apart(from, node)) target = node;
  }
  if (target != kNoNode && strikes(range, target) > 0) target = target_after_failure(range, from);
  if (target == kNoNode) return;
  ++loads_[target].segments;
  const pb::FileName name = file_name(job_.record.id(), pb::KIND_SEGMENT, range.winner);
  start(number, copy_command(name, from, target, Counter::kReplication), &Load::copies);
}

void Restorer::start(uint32_t number, NodeCommand command, unsigned Load::* tasks) {
  Range& range = ranges_[number];
  range.working.insert(command.node);
  ++(loads_[command.node].*tasks);
  range.started_ms = job_.now_ms();
  command.settled = [this, &range, tasks, node = command.node,
                     started_ms = range.started_ms](Outcome outcome) {
    range.working.erase(node);
    --(loads_[node].*tasks);
    if (outcome.error && outcome.error->fault() != Fault::kCancelled)
      range.failed_on.insert(outcome.culprit == kNoNode ? node : outcome.culprit);
    if (!outcome.error) job_.picker.note_success(node);
    if (!outcome.error && tasks == &Load::fetches) took_ms_.push_back(job_.now_ms() - started_ms);
    // The place has been read already, so a refusal may be this machine's own trouble.
    if (outcome.error && outcome.error->fault() == Fault::kBadInput)
      outcome.error = Error(Fault::kDisk, outcome.error->what());
    job_.note_failure(outcome, node, range.failures);
  };
  job_.commands.push_back(std::move(command));
}

Ids Restorer::winners() const {
  Ids winners;
  for (const Range& range : ranges_) winners.push_back(range.winner);
  return winners;
}

std::map<uint32_t, pb::FileName> Restorer::shared_segments() const {
  std::map<uint32_t, pb::FileName> segments;
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    if (ranges_[number].is_unchanged) segments[number] = ranges_[number].base;
  }
  return segments;
}

void Restorer::describe_progress(pb::JobView& view) const {
  view.set_phase("restoring");
  view.set_input_bytes(totals_.bytes);
  view.set_total(totals_.bytes);
  view.set_done(safe_bytes_);
}

}  // namespace prefixsort
