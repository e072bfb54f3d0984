// Which range goes next, and to which owner.

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "job/scheduling/scheduler.h"
#include "protocol/timing.h"

namespace prefixsort {

// The largest go first, and equals in random order, or sorted input would send all owners to the same origin.
// While sources are being sorted, ranges of about the usual size go in the order in which they become ready.
void Scheduler::order_ranges() {
  const uint64_t mean_weight = total_weight_ / ranges_.size();
  std::vector<std::pair<uint64_t, double>> urgency;
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    const uint64_t weight = ranges_[number].weight;
    const double luck = std::ldexp(checksum({}, job_.record.id() + number), -64);
    const bool in_order = plan_.stray() > 0 && 5 * weight > 4 * mean_weight && weight < 3 * mean_weight;
    urgency.emplace_back((in_order ? mean_weight : weight) / 8,
                         in_order ? (plan_.stray() * luck) - coverage_.place(number) : luck);
  }
  std::iota(queue_.begin(), queue_.end(), 0);
  std::ranges::sort(queue_, std::greater(), [&](uint32_t number) { return urgency[number]; });
  std::set<uint32_t> pending;
  for (uint32_t turn = 0; turn < queue_.size(); ++turn) {
    if (pending_.contains(std::exchange(ranges_[queue_[turn]].turn, turn))) pending.insert(turn);
  }
  pending_ = std::move(pending);
}

// The keys on the owner's own machine go there instead. With sorted input, that can be all of a range's.
NodeId Scheduler::choose_recovery_target(uint32_t number, NodeId owner) {
  if (Range& range = ranges_[number]; range.home == owner) {
    // That file would have nearly all keys, so a copy costs no more, and is the mirror too. But a mirror
    // leaves the rack, which the commit need not wait for.
    const bool has_racks = job_.world.copy_sets.has_racks();
    range.protects_by_copy |= !has_racks && job_.record.spec().mirror() != pb::MIRROR_NEVER;
    if (range.protects_by_copy) return kNoNode;
    const auto by_files = [&](NodeId node) { return static_cast<double>(from_homes_[node]); };
    const NodeId target =
        has_racks ? job_.picker.near_target(owner, by_files) : job_.picker.recovery_target(owner, by_files);
    if (target != kNoNode) from_homes_[target] += range.weight;
    return target;
  }
  const Ids sources = coverage_.listed(number);
  const uint64_t local = std::ranges::count(sources, job_.world.machine(owner), [&](uint64_t source) {
    return job_.world.machine(origin_of(source));
  });
  if (local == 0)
    return job_.picker.recovery_target(
        owner, [&](NodeId node) { return (holds_up_others(node) ? 2 : 1) - job_.world.nodes[node].speed; });
  const NodeId target =
      job_.picker.recovery_target(owner, [&](NodeId node) { return static_cast<double>(received_[node]); });
  const uint64_t weight = ranges_[number].weight * local / sources.size();
  received_[owner] -= weight;
  if (target != kNoNode) received_[target] += weight;
  return target;
}

bool Scheduler::may_own(NodeId node) const { return job_.picker.trusted(node) && node != job_.world.spared; }

// Every range needs such an origin, so its core is better spent on serving. Until its speed has been
// measured, a late start is the only sign there is.
bool Scheduler::holds_up_others(NodeId node) const {
  return job_.world.nodes[node].is_behind || job_.picker.is_late(node);
}

// Whether a slow node would finish one more range before the others have done all the rest.
bool Scheduler::is_in_time(NodeId node, uint64_t weight) const {
  const double speed = job_.world.nodes[node].speed;
  return speed == 1 || work_.empty() ||
         static_cast<double>((pace_.open_weight(node) + weight) * load_.size()) <=
             speed * static_cast<double>(total_weight_ - safe_weight_);
}

// A range that needs nothing from the link just now holds no slot. If an origin were replaced, one that does
// not follow the sources would be sorted again, so the budget must be able to spare that.
unsigned Scheduler::slots_taken(NodeId node) const {
  const unsigned waiting = std::min(load_[node], job_.world.nodes[node].waiting_ranges);
  // One that follows them waits on disk, and takes memory only to list its slices.
  constexpr uint64_t kSliceBytes = 1 << 10;
  const uint64_t most = std::max<uint64_t>(
      most_open_ranges(job_.memory_bytes),
      job_.follows_sources() ? std::min<uint64_t>(64, job_.memory_bytes / 64 / kSliceBytes / load_.size())
                             : 0);
  const bool may_wait = waiting > 0 && load_[node] < most &&
                        (job_.record.spec().input_kind() == pb::INPUT_LOCAL || job_.follows_sources() ||
                         job_.budget.can_spare(work_.size() * job_.budget.usual_bytes(0)));
  return load_[node] - (may_wait ? waiting : 0);
}

// The nodes that have room for a range. An owner calls every origin, so one with a cut link sits out, unless
// so many have one that the fault is hardly theirs.
std::vector<NodeId> Scheduler::owners(unsigned slots) const {
  std::vector<NodeId> nodes;
  size_t keeping = 0;
  size_t whole = 0;
  for (size_t step = 0; step < load_.size(); ++step) {
    const auto node = static_cast<NodeId>((job_.record.id() + step) % load_.size());
    if (!may_own(node)) continue;
    ++keeping;
    whole += job_.picker.reaches_all(node) ? 1 : 0;
    if (slots_taken(node) < slots && job_.picker.rested(node)) nodes.push_back(node);
  }
  if (whole < keeping && 3 * whole >= keeping) {
    std::erase_if(nodes, [&](NodeId node) { return !job_.picker.reaches_all(node); });
  }
  std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) { return job_.world.nodes[node].speed; });
  return nodes;
}

// No node is home to more than keeps the disks even.
void Scheduler::take_homes() {
  const std::vector<NodeId> homes = std::exchange(job_.homes, {});
  at_home_.resize(load_.size());
  std::vector<uint64_t> weights(load_.size());
  for (const uint32_t number : queue_) {
    const NodeId home = homes.at(number);
    if (home == kNoNode || 4 * load_.size() * (weights[home] + ranges_[number].weight) > 5 * total_weight_)
      continue;
    weights[home] += ranges_[number].weight;
    at_home_[ranges_[number].home = home].push_back(number);
  }
}

bool Scheduler::waits_for_home(uint32_t number) const {
  const NodeId home = ranges_[number].home;
  return home != kNoNode && ranges_[number].failures == 0 && may_own(home) && job_.picker.rested(home) &&
         job_.picker.reaches_all(home) && !job_.world.nodes[home].is_slow();
}

// Keys that already lie together stay there.
void Scheduler::hand_out_at_home(const std::vector<NodeId>& nodes, const SourceSet& source_set,
                                 unsigned slots) {
  for (const NodeId node : nodes) {
    for (const uint32_t number : node < at_home_.size() ? std::span(at_home_[node]) : std::span<uint32_t>()) {
      if (slots_taken(node) >= slots) break;
      if (!pending_.contains(ranges_[number].turn) || !waits_for_home(number)) continue;
      if (!start_attempt(number, node, source_set)) return;
      pending_.erase(ranges_[number].turn);
    }
  }
}

// Of the unfinished ranges, for a node of the usual speed, among those that take ranges now.
double Scheduler::fair_share() const {
  double weight = 0;
  double speeds = 0;
  for (NodeId node = 0; node < load_.size(); ++node) {
    if (!may_own(node) || holds_up_others(node)) continue;
    weight += static_cast<double>(pace_.open_weight(node));
    speeds += job_.world.nodes[node].speed;
  }
  for (const uint32_t turn : pending_) weight += static_cast<double>(ranges_[queue_[turn]].weight);
  return weight / speeds;
}

void Scheduler::hand_out(const SourceSet& source_set) {
  if (pending_.empty()) return;
  if (!job_.homes.empty()) take_homes();
  const std::vector<NodeId> nodes = owners(job_.range_slots);
  // A range in flight is held at its origins and again at its owner, on spill buffers that spill beyond a
  // quarter of the memory.
  constexpr uint64_t kLeastSlots = 3;
  const uint64_t range_bytes = 1 + (source_set.front_coded_bytes / ranges_.size());
  const uint64_t slots =
      std::min<uint64_t>(job_.range_slots, std::max(kLeastSlots, job_.memory_bytes / 8 / range_bytes));
  hand_out_at_home(nodes, source_set, slots);
  auto next = pending_.begin();
  // A faster node gets more ranges, but only up to a limit, which keeps the disks and the mirror even. The
  // goal is 1.5 times the mean, and weights are estimates, whose errors even out only over many ranges.
  uint64_t all_received = 0;
  uint64_t usable = 0;
  for (NodeId node = 0; node < load_.size(); ++node) {
    all_received += job_.picker.usable(node) ? received_[node] : 0;
    usable += job_.picker.usable(node) ? 1 : 0;
  }
  if (job_.now_ms() >= next_share_ms_) {
    next_share_ms_ = job_.now_ms() + survey_ms(load_.size());
    fair_share_ = fair_share();
  }
  const uint64_t most_weight = total_weight_ * (ranges_.size() < 8 * load_.size() ? 12 : 13) / 10;
  // Work that is redone after a fault is beyond any share, and nodes with room may be stuck.
  const auto is_limited = [&] {
    return !job_.disturbed && job_.now_ms() - within_share_ms_ <= silence_limit_ms(load_.size()) / 4;
  };
  for (unsigned level = 0; level < slots; ++level) {
    for (const NodeId node : nodes) {
      while (next != pending_.end() && waits_for_home(queue_[*next])) ++next;
      if (next == pending_.end()) return;
      const bool has_room = usable * (received_[node] + ranges_[queue_[*next]].weight) <= most_weight ||
                            usable * received_[node] <= all_received;
      const unsigned taken = slots_taken(node);
      if (taken > level || (!has_room && is_limited()) || !pace_.may_own(node, taken)) continue;
      // The last owner is the one with the most left to do, so none that has enough gets beyond its share of
      // that.
      const auto weight =
          static_cast<double>((2 * pace_.open_weight(node)) + ranges_[queue_[*next]].weight) / 2;
      if (load_[node] >= kLeastSlots && weight > fair_share_ * job_.world.nodes[node].speed) continue;
      if (holds_up_others(node) || !is_in_time(node, ranges_[queue_[*next]].weight)) continue;
      const bool paid = start_attempt(queue_[*next], node, source_set);
      if (paid && has_room) within_share_ms_ = job_.now_ms();
      next = paid ? pending_.erase(next) : std::next(next);
    }
  }
}

}  // namespace prefixsort
