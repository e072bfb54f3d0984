#include "job/job_machine.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Until a heartbeat has dated it, a new life may have begun before the job did.
bool has_restarted_in(const JobSetting& job, NodeId node) {
  return job.world.has_restarted(node, job.record) && job.world.nodes[node].born_ms != INT64_MAX;
}

}  // namespace

void JobMachine::resume(const OwnedAttempt& found) {
  invariant(scheduler_.has_value(), "attempts follow the plan");
  scheduler_->resume(found);
  // It has missed the word.
  for (auto& [node, absence] : absences_) absence.given_up = false;
  for (const NodeId node : sourcing_.retired()) scheduler_->stop_waiting_for(node, true);
}

void JobMachine::advance() {
  const int64_t now_ms = job_.now_ms();
  if (job_.plan && !restorer_ && job_.record.spec().input_kind() == pb::INPUT_BACKUP)
    restorer_.emplace(job_, *job_.plan);
  if (job_.plan && !restorer_ && !scheduler_) {
    scheduler_.emplace(job_, *job_.plan);
    for (NodeId node = 0; node < job_.nodes() && !job_.inherited; ++node)
      sent_at_plan_.push_back(job_.world.nodes[node].sent_bytes);
  }
  if (scheduler_ && !job_.pieces.empty()) scheduler_->split_ranges();
  job_.picker.update();
  job_.picker.distrust_absent_nodes();
  const bool look =
      std::exchange(seen_version_, job_.world.version) != job_.world.version || now_ms >= next_poll_ms_;
  if (look) watch_nodes();
  if (now_ms >= next_poll_ms_) {
    next_poll_ms_ = now_ms + 200;
    replace_slow_origins();
    weigh_hangs();
    watch_patience();
  }
  if (restorer_) return restorer_->advance();
  replace_full_origin();
  sourcing_.advance(!scheduler_ || scheduler_->needs_source_set());
  if (scheduler_ && sourcing_.ready() != nullptr) scheduler_->set_sources(*sourcing_.ready());
  job_.input_is_away = !source_set() && !sourcing_.can_replace();
  if (look && scheduler_) weigh_absences();
  auditor_.advance();
  job_.expects_return = !std::ranges::all_of(absences_ | std::views::values, &Absence::given_up);
  if (scheduler_ && job_.failure.empty())
    scheduler_->advance(auditor_.current() ? sourcing_.ready() : nullptr);
}

void JobMachine::watch_nodes() {
  const bool had_looked = next_poll_ms_ != 0;
  for (NodeId node = 0; node < job_.nodes(); ++node) {
    const NodeView& view = job_.world.nodes[node];
    if (node < job_.record.nodes() && has_restarted_in(job_, node)) job_.crashed.insert(node);
    if (view.up) {
      absences_.erase(node);
      job_.awaited.erase(node);
      continue;
    }
    const auto [entry, fresh] = absences_.try_emplace(node, job_.now_ms(), !scheduler_);
    if (fresh && scheduler_) job_.awaited.insert(node);
    job_.lost_a_node |= fresh && had_looked;
    if (fresh && view.disk_hangs) waiting_since_ms_ = job_.now_ms();  // only now can its work be done again
    if (view.disk_hangs) entry->second.since_ms = job_.now_ms();      // it is not silent
    // Closed and refused connections prove no crash: a proxy that restarts gives both.
    if (!view.drained && job_.out_of_patience(entry->second.since_ms)) job_.crashed.insert(node);
  }
  if (!job_.crashed.empty()) job_.budget.lift();
}

// Open ranges are priced as if they had all of their slices, but a slow node has sent few. It is taken to
// have received as much, and as much again is allowed for until it has been told.
uint64_t JobMachine::most_moved_bytes(const std::set<NodeId>& slow) const {
  uint64_t bytes = 0;
  for (const NodeId node : slow) {
    const uint64_t sent_bytes = job_.world.nodes[node].sent_bytes;
    if (node >= sent_at_plan_.size() || sent_bytes < sent_at_plan_[node]) return UINT64_MAX;
    bytes += 4 * (sent_bytes - sent_at_plan_[node]);
  }
  return bytes;
}

// The bound comes before speed: an origin is waited for until the budget can pay for what would be thrown
// away, and for the sources that take its place. A straggler may be lost next, with its ranges. Each new
// source costs a slice of every range, so rather than stand still, the job has fewer nodes stand in.
JobMachine::Way JobMachine::way_without(const std::set<NodeId>& origins, size_t new_splits,
                                        bool replaceable) {
  const Ids lost = scheduler_->lost_ranges(origins);
  const Ids stopped = scheduler_->open_ranges(origins);
  const double share = static_cast<double>(new_splits) / static_cast<double>(sourcing_.splits());
  const bool are_only_slow = std::ranges::all_of(
      origins, [&](NodeId node) { return job_.world.up(node) && !job_.world.nodes[node].disk_hangs; });
  const uint64_t most_bytes = are_only_slow ? most_moved_bytes(origins) : UINT64_MAX;
  // Fewer would be little quicker than the nodes that they stand in for.
  const size_t least_sources = are_only_slow ? 2 * origins.size() : 1;
  for (size_t sources = replaceable ? std::min(new_splits, job_.nodes() - 1) : 0;; sources /= 2) {
    const bool may_drop = job_.follows_sources() && (replaceable || new_splits == 0);
    const Way way = may_drop && job_.budget.can_drop(share, stopped, most_bytes, lost, sources)
                        ? Way::kDropSlices
                    : job_.budget.can_restart(lost, sources, replaceable) ? Way::kRestart
                                                                          : Way::kWait;
    if (way != Way::kWait && sources > 0) sourcing_.set_most_stand_ins(sources);
    if (way != Way::kWait) return way;
    if (job_.record.spec().input_kind() != pb::INPUT_SHARED || sources / 2 < least_sources) {
      job_.short_of_bytes |= sources > 0;
      return way;
    }
  }
}

void JobMachine::weigh_absences() {
  std::set<NodeId> awaited;
  for (const auto& [node, absence] : absences_) {
    if (!absence.given_up) awaited.insert(node);
  }
  const size_t missing = sourcing_.splits() - sourcing_.splits_sorted();
  // If only the absent nodes have that input, every range must wait for them anyway. It keeps what it has,
  // unless another job may need its memory.
  const bool keep_ranges = missing > 0 && !sourcing_.can_replace() && job_.world.running_jobs <= 1;
  const Way way =
      awaited.empty() || keep_ranges ? Way::kWait : way_without(awaited, missing, sourcing_.can_replace());
  if (way != Way::kWait) {
    for (const NodeId node : std::exchange(awaited, {})) {
      scheduler_->stop_waiting_for(node, way == Way::kDropSlices);
      absences_[node].given_up = true;
    }
  }
  if (missing == 0 || !sourcing_.can_replace()) awaited.clear();
  if (std::exchange(job_.awaited, awaited) != awaited) sourcing_.look_again();
}

std::set<NodeId> JobMachine::crashed(bool at_verdict) const {
  std::set<NodeId> nodes = job_.crashed;
  for (NodeId node = 0; node < job_.record.nodes(); ++node) {
    const NodeView& view = job_.world.nodes.at(node);
    if (has_restarted_in(job_, node) || (at_verdict && !view.up && !view.drained && !view.disk_hangs))
      nodes.insert(node);
  }
  return nodes;
}

std::vector<NodeId> JobMachine::owners() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; scheduler_ && node < job_.nodes(); ++node) {
    if (scheduler_->busy(node)) nodes.push_back(node);
  }
  return nodes;
}

// The slowest first.
std::vector<NodeId> JobMachine::nodes_behind() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; scheduler_ && node < job_.nodes(); ++node) {
    if (job_.world.nodes[node].is_behind) nodes.push_back(node);
  }
  std::ranges::sort(nodes, {}, [&](NodeId node) { return job_.world.nodes[node].speed; });
  return nodes;
}

// Every range needs a slow origin's slices, so racing ranges cannot help. Others sort its splits again, if
// they would have sent the rest clearly sooner. All such origins go together, since each stand-in's new
// source costs a slice of every range.
void JobMachine::replace_slow_origins() {
  constexpr double kPackedShare = 0.4;  // of front-coded bytes, roughly
  constexpr double kStandInsLoad = 1.3;
  if (!scheduler_ || !source_set() || source_set()->sources.size() < 4) return;
  // A whole sort is not repeated for the last few slices, unless they have stopped coming.
  const bool is_nearly_done = !scheduler_->has_pending() && 4 * owners().size() <= job_.nodes();
  if (is_nearly_done && job_.now_ms() - progressed_ms_ < 2 * silence_limit_ms(job_.nodes())) return;
  std::set<NodeId> slow;
  size_t splits = 0;
  for (const NodeId node : nodes_behind()) {
    const NodeView& view = job_.world.nodes[node];
    // A few lost packets can stall a sound node for a second or two.
    if (8 * view.lost_ms < 5 * silence_limit_ms(job_.nodes()) || sourcing_.retired().contains(node) ||
        2 * (sourcing_.retired().size() + slow.size() + 1) > job_.nodes())
      continue;
    const double left_bytes =
        kPackedShare * (1 - scheduler_->share_done()) * static_cast<double>(source_set()->bytes_on(node));
    const double gain_ms = left_bytes / view.bytes_per_ms * (1 - (kStandInsLoad * view.speed));
    const std::optional<size_t> its_splits = sourcing_.splits_to_replace(node);
    if (!its_splits || !(2 * gain_ms > static_cast<double>(silence_limit_ms(job_.nodes())))) continue;
    slow.insert(node);
    splits += *its_splits;
  }
  const Way way = slow.empty() ? Way::kWait : way_without(slow, splits, true);
  if (way == Way::kWait) return;
  for (const NodeId node : slow) {
    if (job_.world.nodes[node].is_slow()) job_.picker.note_slow(node);
    replace_origin(node, way);
  }
}

// An origin needs room to serve a slice that outgrows its memory. Each further try would waste sorting bytes,
// so nothing is gained by waiting until the budget has more. If many disks are full, none is to blame.
void JobMachine::replace_full_origin() {
  const NodeId origin = scheduler_ && source_set() ? scheduler_->full_origin() : kNoNode;
  if (origin == kNoNode || sourcing_.retired().contains(origin) || full_origins_ > job_.nodes() / 16 ||
      sourcing_.splits_to_replace(origin).value_or(0) == 0)
    return;
  ++full_origins_;
  job_.picker.note_slow(origin);
  replace_origin(origin, Way::kDropSlices);
}

void JobMachine::replace_origin(NodeId origin, Way way) {
  scheduler_->stop_waiting_for(origin, way == Way::kDropSlices);
  sourcing_.retire(origin);
  job_.disturbed = true;
}

void JobMachine::weigh_hangs() {
  // They are of no use either if the job stands still with them, and its ranges hold memory that others need.
  needed_hung_.clear();
  if (restorer_ || job_.now_ms() - progressed_ms_ > 3 * kCopyStallMs) return;
  for (NodeId node = 0; node < job_.nodes(); ++node) {
    if (const NodeView& view = job_.world.nodes[node]; !view.up || !view.disk_hangs) continue;
    const std::optional<size_t> splits = sourcing_.splits_to_replace(node);
    if (!splits || (*splits > 0 && scheduler_ && way_without({node}, *splits, true) == Way::kWait))
      needed_hung_.insert(node);
  }
}

// Once the input is sorted, any node with a hung disk that is still counted on may be why no range ends.
std::set<NodeId> JobMachine::find_hung_holdups() {
  const double share_done = scheduler_ ? scheduler_->share_done() : -1;
  if (std::exchange(share_done_, share_done) != share_done ||
      ((!scheduler_ || job_.plan_is_early) && !source_set()))
    progressed_ms_ = job_.now_ms();
  std::set<NodeId> hung;
  for (NodeId node = 0; node < job_.nodes() && job_.now_ms() - progressed_ms_ > kCopyStallMs; ++node) {
    const NodeView& view = job_.world.nodes[node];
    if (view.disk_hangs && (view.up || job_.awaited.contains(node))) hung.insert(node);
  }
  return hung;
}

void JobMachine::watch_patience() {
  std::vector<NodeId> everyone(job_.nodes());
  std::iota(everyone.begin(), everyone.end(), 0);
  std::string reason = job_.blocked;
  if (reason.empty() && machines_keeping(job_.world, everyone) < 2) {
    reason = "fewer than two machines are up, so there is nowhere to put a second copy";
  }
  if (reason.empty()) reason = job_.listing_awaits;
  if (std::exchange(job_.listing_is_unpaid, false) && reason.empty()) reason = kUnpaid;
  const bool stuck = reason.empty() && job_.awaited.empty() && scheduler_;
  if (stuck) reason = scheduler_->obstacle();
  if (reason.empty() && auditor_.overdue() && job_.budget.audited()) reason = kUnpaid;
  if (waiting_for_.empty()) waiting_since_ms_ = job_.now_ms();
  // Other owners may get through, and prepaid attempts can use bytes that self-funded ones tie up.
  if (!stuck || reason.empty()) moved_ms_ = job_.now_ms();
  if (const std::set<NodeId> hung = find_hung_holdups(); reason.empty()) reason = job_.describe_hangs(hung);
  waiting_for_ = reason;
  if (job_.now_ms() - moved_ms_ > link_patience_ms(job_.nodes())) {
    // Waiting brings no bytes. But it costs none either, while breaking connections would take the rest.
    const bool is_time =
        job_.now_ms() - job_.world.broken_ms > silence_limit_ms(job_.nodes()) / 2 ||
        std::cmp_greater(2 * (job_.now_ms() - waiting_since_ms_), job_.record.spec().patience_ms());
    const bool is_starved = reason == kUnpaid && job_.budget.is_tied_up() && auditor_.current() && is_time;
    if (restarts_.is_due(job_) && (is_starved || job_.budget.can_restart({}, 0, true))) {
      if (reason == kUnpaid) restarts_.note_try(job_);
      scheduler_->stop_attempts();
    }
    job_.short_of_bytes = true;
  }
  // The last resorts wait until the network has been sound for a while, which must not count against it.
  const bool is_settling =
      reason == kUnpaid && job_.now_ms() - job_.world.broken_ms < 2 * link_patience_ms(job_.nodes());
  const int64_t grace_ms = is_settling ? 2 * link_patience_ms(job_.nodes()) : 0;
  if (!reason.empty() && waiting_since_ms_ + grace_ms < job_.now_ms() &&
      job_.out_of_patience(waiting_since_ms_ + grace_ms) && job_.failure.empty()) {
    job_.failure = fmt::format("gave up after {} s: {}", (job_.now_ms() - waiting_since_ms_) / 1000, reason);
  }
}

bool JobMachine::can_commit() const {
  if (restorer_) return restorer_->all_safe() && job_.failure.empty();
  return scheduler_ && scheduler_->all_safe() && job_.failure.empty() && scheduler_->unsynced_sources() == 0;
}

// Nothing while the work is spread over the cluster.
JobMachine::Wait JobMachine::find_wait() const {
  const auto names = [&](const auto& nodes) {
    constexpr size_t kMostNames = 3;
    std::string text;
    size_t count = 0;
    for (const NodeId node : nodes) {
      if (++count <= kMostNames) text += (count == 1 ? "" : ", ") + job_.world.nodes[node].name;
    }
    return count > kMostNames ? fmt::format("{} and {} more", text, count - kMostNames) : text;
  };
  const auto few = [&](const auto& nodes) { return !nodes.empty() && 4 * nodes.size() <= job_.nodes() + 1; };
  if (!waiting_for_.empty()) return {waiting_for_};
  if (!job_.awaited.empty())
    return {fmt::format("no word from {}, and the bound on sorting bytes cannot pay to redo its work",
                        names(job_.awaited))};
  if (const std::set<NodeId> sorters = sourcing_.sorters(); few(sorters))
    return {"the sort on " + names(sorters), {sorters.begin(), sorters.end()}};
  if (const std::vector<NodeId> origins = nodes_behind(); !origins.empty())
    return {"keys from " + names(origins), origins};
  if (few(owners()) && !scheduler_->has_pending())
    return {"the last ranges, on " + names(owners()), owners()};
  return {};
}

// That of most of these nodes, or of all if none is given. Only a lack of cores explains a late heartbeat.
pb::Bottleneck JobMachine::bottleneck(std::vector<NodeId> nodes) const {
  for (NodeId node = nodes.empty() ? 0 : kNoNode; node < job_.nodes(); ++node) nodes.push_back(node);
  std::array<size_t, pb::Bottleneck_ARRAYSIZE> votes{};
  for (const NodeId node : nodes) {
    const NodeView& view = job_.world.nodes[node];
    const bool current = !view.overdue || view.bottleneck == pb::BOTTLENECK_CORES;
    if (view.up && current && view.bottleneck != pb::BOTTLENECK_NONE) ++votes.at(view.bottleneck);
  }
  return static_cast<pb::Bottleneck>(std::ranges::max_element(votes) - votes.begin());
}

void JobMachine::describe_progress(pb::JobView& view) const {
  const auto& current = source_set();
  std::set<NodeId> slow = sourcing_.sorters(true);
  for (NodeId node = 0; node < job_.nodes(); ++node) {
    const NodeView& one = job_.world.nodes[node];
    if (sourcing_.retired().contains(node) || one.erratic ||
        (scheduler_ && ((one.is_behind && one.is_slow()) || scheduler_->pace().is_straggler(node))))
      slow.insert(node);
  }
  view.mutable_stragglers()->Assign(slow.begin(), slow.end());
  const Wait wait = find_wait();
  view.set_waiting_for(wait.text);
  if (wait.text.empty() || !wait.nodes.empty()) view.set_bottleneck(bottleneck(wait.nodes));
  if (current) view.set_input_bytes(current->input.totals().bytes());
  if (restorer_) {
    restorer_->describe_progress(view);
  } else if (scheduler_ && current) {
    view.set_phase(scheduler_->all_safe() ? "committing" : "exchanging");
    view.set_total(view.input_bytes());
    view.set_done(static_cast<uint64_t>(scheduler_->share_done() * static_cast<double>(view.total())));
  } else {
    view.set_phase(current ? "planning" : "sorting");
    view.set_total(sourcing_.splits());
    view.set_done(std::max(sourcing_.splits_sorted(), waiting_for_.empty() ? 0 : job_.nodes_listed));
  }
  if (!waiting_for_.empty() || !job_.awaited.empty()) view.set_phase("waiting: " + view.waiting_for());
}

}  // namespace prefixsort
