// Ranges that a holder of the base updates in place. The result is a delta on both holders.
//
// New keys go whole, so the attempt is prepaid. Keys with short prefixes and long tails cannot pay for that.
// The holder then sorts the range *by heads*, as on a first night, and stores the difference.
#include <algorithm>
#include <span>

#include "delta/base_matcher.h"
#include "job/planning/sifting.h"
#include "job/scheduling/scheduler.h"
#include "protocol/disk_refusal.h"
#include "protocol/segment_names.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// How many times as long as most each node took for its sort, where that was long enough to tell.
std::vector<double> slowness_of(const JobSetting& job) {
  constexpr int64_t kLeastMs = 250;
  std::vector<double> bytes(job.nodes(), 1);
  for (const auto& [source, metadata] : job.files.sources)
    bytes[origin_of(source)] += static_cast<double>(metadata.input().totals().bytes());
  std::vector<std::pair<double, NodeId>> paces;
  for (const auto& [node, ms] : job.sort_ms)
    paces.emplace_back(static_cast<double>(ms + 1) / bytes[node], node);
  std::ranges::sort(paces);
  std::vector<double> slowness(job.nodes(), 1);
  for (const auto& [pace, node] : paces) {
    const auto [usual_pace, usual] = paces[(paces.size() - 1) / 2];
    if (job.sort_ms.at(node) > std::max(kLeastMs, job.sort_ms.at(usual)))
      slowness[node] = std::clamp(0.9 * pace / usual_pace, 1.0, 2.0);
  }
  return slowness;
}

}  // namespace

// One range that pays for itself may prove enough for the rest. If the job is stuck again, its changes cost
// more than they prove.
void Scheduler::update_by_heads(uint32_t number) {
  ranges_[number].by_heads = true;
  if (++stalls_ != 2) return;
  for (Range& range : ranges_) range.by_heads = true;
}

// None if the range has no keys of the base.
const std::vector<NodeId>& Scheduler::base_holders(uint32_t number) const {
  const std::optional<Base::Overlap>& base = ranges_[number].base;
  return base && job_.base ? job_.base->version.holders(base->range) : kNoHolders;
}

// A move is not worth a second failure.
NodeId Scheduler::heir_of(NodeId holder, uint32_t number) const {
  const std::optional<Base::Overlap>& base = ranges_[number].base;
  if (!base || !job_.base || job_.disturbed) return kNoNode;
  return job_.base->heir_of(holder, job_.base->version.file(base->range));
}

NodeId Scheduler::base_partner(uint32_t number, NodeId owner) const {
  NodeId best = kNoNode;
  for (const NodeId node : base_holders(number)) {
    if (job_.world.keeps(node) && job_.world.machine(node) != job_.world.machine(owner) &&
        job_.picker.rested(node) && !job_.world.copy_sets.apart(owner, best) &&
        heir_of(node, number) == kNoNode)
      best = node;
  }
  // Appends that always went to the leaving holder would stay a step ahead of the repair for ever.
  for (const NodeId node : base_holders(number)) {
    if (best == kNoNode && is_leaving_partner(node, number, owner) && job_.picker.rested(node) &&
        job_.base->coming_holder(ranges_[number].base->range, owner, job_.world) == kNoNode)
      best = node;
  }
  return best;
}

bool Scheduler::is_leaving_partner(NodeId node, uint32_t number, NodeId owner) const {
  const std::optional<Base::Overlap>& base = ranges_[number].base;
  return base && job_.base && job_.world.keeps(owner) &&
         job_.world.machine(node) != job_.world.machine(owner) &&
         job_.base->is_leaving_holder(node, base->range, job_.world);
}

bool Scheduler::has_leaving_partner(uint32_t number, uint64_t attempt) const {
  const std::vector<NodeId>& copies = job_.files.attempts.at(attempt).copies;
  return std::ranges::any_of(copies, [&](NodeId owner) {
    return std::ranges::any_of(copies, [&](NodeId node) { return is_leaving_partner(node, number, owner); });
  });
}

// Then the base's own copies make the range safe, and the empty delta needs none.
bool Scheduler::is_unchanged(uint32_t number, uint64_t attempt) const {
  const std::optional<Base::Overlap>& base = ranges_[number].base;
  return job_.files.attempts.at(attempt).metadata().change().none() && base && job_.base &&
         job_.base->may_share(base->range, job_.world);
}

// An update reads little or nothing of the copies that the new version rests on, so their holders check them
// meanwhile. A submit has all of them read, since its input may be deleted after the commit. A merge never
// had those keys, and takes the scrubber's word. A copy that fails is set aside, and is then replaced.
void Scheduler::check_base(uint32_t number) {
  const Range& range = ranges_[number];
  unchecked_.erase(number);
  if (!job_.base || (range.is_gap ? job_.asks_for_doubts() : !range.base)) return;
  const bool is_delta = range.winner != 0 && job_.files.attempts.at(range.winner).metadata().has_parent();
  if (!range.updates && !is_delta && !range.is_gap) return;
  const auto require = [&](NodeId node, uint32_t at, const auto& name) {
    const bool counts = job_.world.keeps(node) || job_.base->is_leaving_holder(node, at, job_.world);
    if (counts && !checks_.require(node, name)) unchecked_.insert(number);
  };
  for (const uint32_t at : range.base ? range.base->all : ranges_kept_by(number)) {
    for (const NodeId node : job_.base->version.holders(at)) require(node, at, job_.base->version.key(at));
  }
  if (!range.base || !is_delta || is_unchanged(number, range.winner)) return;
  // There the base is left only as a layer, which is checked with its delta.
  for (const NodeId node : job_.files.attempts.at(range.winner).copies) {
    if (std::ranges::count(base_holders(number), node) == 0)
      require(node, range.base->range, file_name(job_.record.id(), pb::KIND_SEGMENT, range.winner));
  }
}

// A check by age is soon done, so it goes in the call that has its node's updates, if the bound has room.
void Scheduler::start_checks() {
  const size_t earlier = job_.commands.size();
  checks_.start(job_.commands, Counter::kReplication);
  std::set<NodeId> updating;
  for (const NodeCommand& command : std::span(job_.commands).first(earlier)) {
    if (command.request.run_range().has_update()) updating.insert(command.node);
  }
  for (NodeCommand& check : std::span(job_.commands).subspan(earlier)) {
    const uint64_t bytes = check.request.ByteSizeLong() + PlanBudget::kTaskBytes;
    if (!check.request.check_files().by_age() || !updating.contains(check.node) ||
        !job_.budget.can_spare(bytes * updating.size()))
      continue;
    job_.budget.charge(bytes);
    check.counter = Counter::kSort;
  }
}

// Holders merge and delete the base's files all the time, and a pass over the ranges takes microseconds for
// each. So passes are spaced out, but none is left out before the commit.
bool Scheduler::base_needs_review() const {
  return job_.may_use_base() &&
         (job_.now_ms() >= next_base_review_ms_ || safe_ranges_ == ranges_.size() || work_.empty()) &&
         job_.base->version.files_version() != reviewed_base_version_;
}

// The base's, which have keys.
std::vector<uint32_t> Scheduler::ranges_kept_by(uint32_t gap) const {
  std::vector<uint32_t> kept;
  if (!job_.base || ranges_[gap].is_dropped) return kept;
  for (auto [at, end] = job_.base->span(splitters_, gap); at < end; ++at) {
    if (job_.base->version.range(at).parts() > 0) kept.push_back(at);
  }
  return kept;
}

// A gap is as safe as the base's copies of its ranges, which the base's own repairs see to.
void Scheduler::review_gap(uint32_t number) {
  Range& gap = ranges_[number];
  invariant(job_.base.has_value(), "a gap has ranges of the base");
  // Each copy of a repair wakes the leader, and a pass at each would slow the repair that the job waits for.
  Base::Holdup& holdup = job_.base->holdups[number];
  bool safe = job_.now_ms() >= holdup.until_ms || job_.base->may_share(holdup.range, job_.world);
  if (safe) gaps_away_.erase(number);
  const std::vector<uint32_t> kept =
      !safe || job_.base->is_mirrored() ? std::vector<uint32_t>() : ranges_kept_by(number);
  for (const uint32_t at : kept) {
    if (job_.base->may_share(at, job_.world)) continue;
    safe = false;
    holdup = {at, job_.now_ms() + (std::ssize(kept) / 16)};
    if (job_.base->first_holder(at, job_.world) != kNoNode) continue;
    gaps_away_.insert(number);
    fail_if_base_is_lost(at);
  }
  set_safe(gap, safe);
  if (safe) return check_base(number);
  fail_if_base_has_no_room();
  to_review_.insert(number);
}

// No wait helps if every node has listed its files, and none has anything of the range.
void Scheduler::fail_if_base_is_lost(uint32_t base_range) {
  const auto has_answered = [](const NodeView& node) { return node.keeps() || node.drained; };
  if (!job_.base || !std::ranges::all_of(job_.world.nodes, has_answered)) return;
  const pb::FileName name = job_.base->version.file(base_range);
  if (job_.base->version.files.at(name.job())->attempts.contains(name.id())) return;
  job_.failure = fmt::format(
      "no sound copy is left of {}, which has keys of the table's current version; put one "
      "back from a backup, or `submit` all of the input again",
      describe(name));
}

// A holder needs room to serve a slice of the base. If it has none, the base's mirror brings another holder.
bool Scheduler::awaits_base_copy(const Range& range) {
  if (!range.failed_on_disk || !range.base || !job_.base || !job_.extends_base()) return false;
  const auto has_no_other = [&](uint32_t at) {
    return job_.base->first_holder(at, job_.world, range.failed_on) == range.failed_on;
  };
  if (std::ranges::none_of(range.base->all, has_no_other)) return false;
  unable_holder_ = range.failed_on;
  fail_if_base_has_no_room();
  return true;
}

// Where a finished delta's second copy goes, or kNoNode if it must wait for its base's repair.
NodeId Scheduler::delta_target(uint32_t number, NodeId owner) {
  if (const NodeId partner = base_partner(number, owner); partner != kNoNode) return partner;
  for (const NodeId holder : base_holders(number)) {
    const NodeId heir = heir_of(holder, number);
    if (heir != kNoNode && job_.world.machine(heir) != job_.world.machine(owner)) return heir;
  }
  if (const std::optional<Base::Overlap>& base = ranges_[number].base; base && job_.base) {
    const NodeId coming = job_.base->coming_holder(base->range, owner, job_.world);
    if (coming != kNoNode && job_.picker.rested(coming)) return coming;
    job_.base->hurry(base->range);
  }
  return kNoNode;
}

// It waits as long as a table that was just removed may take to free its space.
void Scheduler::fail_if_base_has_no_room() {
  const pb::DiskRefusal refusal = job_.base ? job_.base->refusal() : pb::DiskRefusal();
  if (!has_lasted(refusal, job_.now_ms() - began_ms_, kPinMs)) return;
  job_.failure =
      fmt::format("it builds on the table's current version, which cannot be mirrored: {}", refusal.error());
}

std::map<uint32_t, pb::FileName> Scheduler::shared_segments() const {
  std::map<uint32_t, pb::FileName> segments;
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    const std::optional<Base::Overlap>& base = ranges_[number].base;
    if (base && job_.base && is_unchanged(number, ranges_[number].winner))
      segments[number] = job_.base->version.file(base->range);
  }
  return segments;
}

void Scheduler::list_updates() {
  // A range takes a few microseconds here, so this keeps to about a hundredth of the core.
  next_listing_ms_ = job_.now_ms() + std::max(survey_ms(load_.size()), std::ssize(pending_updates_) / 2);
  std::vector<std::pair<uint32_t, std::vector<NodeId>>> choices;
  for (const uint32_t turn : std::set(pending_updates_)) {
    Range& range = ranges_[queue_[turn]];
    std::vector<NodeId> holders = base_holders(queue_[turn]);
    std::erase_if(holders, [&](NodeId node) { return !may_own(node) || !job_.picker.reaches_all(node); });
    if (holders.size() > 1) std::erase(holders, range.failed_on);
    const auto stays = [&](NodeId node) { return heir_of(node, queue_[turn]) == kNoNode; };
    if (std::ranges::any_of(holders, stays)) std::erase_if(holders, std::not_fn(stays));
    if (holders.empty()) {
      range.updates = false;
      pending_.insert(pending_updates_.extract(turn));
      continue;
    }
    choices.emplace_back(turn, std::move(holders));
  }
  // Often all start at once, and none can be taken over. So each goes to the holder that would end sooner,
  // and chooses again once it has seen where the others went.
  constexpr int kRounds = 4;
  const std::vector<double> slowness = slowness_of(job_);
  std::vector<uint64_t> weights;
  for (const unsigned open : load_) weights.push_back(open * total_weight_ / ranges_.size());
  for (int round = 0; round < kRounds; ++round) {
    for (auto& [turn, holders] : choices) {
      const uint64_t weight = ranges_[queue_[turn]].weight;
      if (round > 0) weights[holders.front()] -= weight;
      std::ranges::sort(holders, {}, [&](NodeId node) {
        return slowness[node] * static_cast<double>(weights[node] + weight);
      });
      weights[holders.front()] += weight;
    }
  }
  held_.assign(load_.size(), {});
  for (const auto& [turn, holders] : choices) {
    held_[holders.front()].first.push_back(turn);
    for (const NodeId node : std::span(holders).subspan(1))
      held_[node].second.emplace_front(turn, holders.front());
  }
}

// A holder's open updates share their calls, which among many origins cost more than the keys do. Among few,
// it is better to keep ranges back for whichever holder is free, unless the night is small.
unsigned Scheduler::update_slots(const SourceSet& source_set) const {
  const uint64_t usual = job_.range_slots;
  const uint64_t most =
      std::max(usual, std::min<uint64_t>(load_.size() / 4, most_open_ranges(job_.memory_bytes)));
  const bool is_small = plan_.changed_bytes() / load_.size() <= job_.memory_bytes / 64;
  if (has_only_changes(job_, source_set))
    return is_small ? most_open_ranges(job_.memory_bytes) : static_cast<unsigned>(most);
  // Small tables fit the workers' own memory. Large ones borrow the sort's, and so do most among many nodes.
  const uint64_t table_bytes = BaseMatcher::kBytesPerKey * base_keys_ / ranges_.size();
  if (table_bytes <= job_.memory_bytes / 8 / usual && load_.size() / 8 <= usual) return job_.range_slots;
  return static_cast<unsigned>(
      std::clamp(job_.memory_bytes / 8 * 3 / table_bytes, std::min<uint64_t>(usual, 3), most));
}

// Each holder takes its own ranges. One that has none left helps a partner that has more to do.
void Scheduler::hand_out_updates(const SourceSet& source_set) {
  if (pending_updates_.empty()) return;
  if (job_.now_ms() >= next_listing_ms_ || held_.size() != load_.size()) list_updates();
  const unsigned slots = update_slots(source_set);
  const auto next_for = [&](NodeId node) -> std::optional<uint32_t> {
    Held& held = held_[node];
    while (!held.first.empty() && !pending_updates_.contains(held.first.front())) held.first.pop_front();
    if (!held.first.empty()) return held.first.front();
    std::erase_if(held.second, [&](const auto& other) { return !pending_updates_.contains(other.first); });
    for (const auto& [turn, first] : held.second) {
      if (load_[first] + held_[first].first.size() > std::max(load_[node] + 2, slots) ||
          !job_.picker.rested(first))
        return turn;
    }
    return std::nullopt;
  };
  const std::vector<NodeId> nodes = owners(slots);
  for (unsigned level = 0; level < slots; ++level) {
    for (const NodeId node : nodes) {
      const std::optional<uint32_t> turn = load_[node] > level ? std::nullopt : next_for(node);
      if (!turn || std::ranges::count(base_holders(queue_[*turn]), node) == 0) continue;
      const uint32_t number = queue_[*turn];
      while (!start_attempt(number, node, source_set)) {
        if (!work_.empty() || !pending_.empty() || ranges_[number].by_heads) return;
        update_by_heads(number);
      }
      pending_updates_.erase(*turn);
    }
  }
}

// Unless the changes are known to fit the bound, updates leave enough to sort every open range anew.
bool Scheduler::may_spend_on_update(uint64_t bytes) const {
  return plan_.changes_fit() || job_.budget.can_stake(bytes);
}

// A tight allowance makes for small replies and calls to the leader, so a rich job gives more than is likely
// to be needed.
std::optional<pb::Funds> Scheduler::reserve_update(uint64_t attempt, uint32_t number,
                                                   const SourceSet& source_set) {
  constexpr uint64_t kFingerprintBytes = 3;
  constexpr uint64_t kSliceBytes = 1500;
  constexpr uint64_t kAmpleSliceBytes = 64 << 10;
  const uint64_t fingerprints = has_only_changes(job_, source_set) ? 0 : source_set.input.totals().keys();
  const double share = static_cast<double>(ranges_[number].weight) / static_cast<double>(total_weight_);
  const uint64_t slices = job_.budget.slices(number);
  const uint64_t likely_bytes =
      (slices * kSliceBytes) +
      static_cast<uint64_t>(share *
                            static_cast<double>(plan_.changed_bytes() + (fingerprints * kFingerprintBytes)));
  const auto fair_bytes = static_cast<uint64_t>(std::max<int64_t>(0, job_.budget.spendable_bytes())) /
                          (2 * load_.size() * update_slots(source_set));
  uint64_t bytes = std::clamp(fair_bytes, likely_bytes, (8 * likely_bytes) + (slices * kAmpleSliceBytes));
  // What is set aside for updates that are open must not be what a range needs to be sorted anew.
  const auto surplus_share = static_cast<uint64_t>(std::max<int64_t>(0, job_.budget.surplus_bytes())) /
                             (load_.size() * update_slots(source_set));
  if (!plan_.changes_fit()) bytes = std::max(likely_bytes, std::min(bytes, surplus_share));
  return may_spend_on_update(bytes) ? job_.budget.reserve_prepaid(attempt, number, bytes) : std::nullopt;
}

void Scheduler::add_base(uint32_t number, NodeId owner, pb::RunRange& run) const {
  const Range& range = ranges_[number];
  run.set_uses_base(true);
  const std::optional<Base::Overlap>& overlap = range.base;
  if (!overlap || !job_.base) return;
  const StoredVersion& base = job_.base->version;
  run.set_has_removals(job_.removes_from_base());
  if (range.updates) {
    *run.mutable_update()->mutable_base() = base.file(overlap->range);
    run.mutable_update()->set_by_heads(range.by_heads);
    run.mutable_update()->set_extends_base(job_.extends_base() && !range.by_heads);
    run.mutable_update()->set_same_shape(overlap->same_bounds && base.record.spec().layout().part_bytes() ==
                                                                     run.layout().part_bytes());
  }
  if (job_.extends_base() && !run.update().extends_base()) {
    std::map<NodeId, std::vector<pb::FileName>> slices;
    for (const uint32_t at : overlap->all) {
      const NodeId holder = range.updates ? owner : job_.base->first_holder(at, job_.world, range.failed_on);
      slices[holder].push_back(base.file(at));
    }
    Ids sources = to_ids(run.source_set());
    for (const auto& [holder, slice] : slices) {
      sources.push_back(base_source_id(job_.epoch, holder));
      *run.add_base_slices() = pack_names(slice);
    }
    *run.mutable_source_set() = to_id_set(sources);
  }
}

}  // namespace prefixsort
