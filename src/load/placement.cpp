#include "load/placement.h"

#include <algorithm>

#include "base/error.h"
#include "protocol/ids.h"

namespace prefixsort {

Placement::Placement(std::vector<NodeId> holders, std::vector<NodeId> partners, AreApart are_apart,
                     uint64_t seed, AreApart are_far_apart)
    : holders_(std::move(holders)),
      partners_(std::move(partners)),
      are_apart_(std::move(are_apart)),
      are_far_apart_(std::move(are_far_apart)),
      holder_turn_(seed % holders_.size()) {
  // Each holder starts opposite itself, so one round of chunks gives every node one second copy.
  for (size_t at = 0; at < holders_.size(); ++at)
    partner_turns_[holders_[at]] = at + ((holders_.size() + 1) / 2);
}

void Placement::add_spares(std::span<const NodeId> nodes) {
  const std::lock_guard lock(mutex_);
  for (const NodeId node : nodes) {
    if (std::ranges::count(partners_, node) > 0) continue;
    partners_.push_back(node);
    spares_.insert(node);
  }
}

Placement::Slot Placement::next_slot(int64_t now_ms, std::span<const NodeId> wanted) {
  const std::lock_guard lock(mutex_);
  const NodeId holder = choose(holders_, holder_turn_, [](NodeId) { return true; }, now_ms, wanted);
  return {holder, chunk_id(holder, first_chunk_ + chunk_counts_[holder]++)};
}

NodeId Placement::next_partner(NodeId holder, int64_t now_ms, std::span<const NodeId> wanted) {
  const std::lock_guard lock(mutex_);
  const auto is_apart = [&](NodeId node) { return are_apart_(holder, node); };
  // A node that fails is likely to have taken its machine along.
  std::vector<NodeId> failed;
  for (const auto& [node, until_ms] : avoid_until_ms_) {
    if (until_ms > now_ms) failed.push_back(node);
  }
  const auto is_best = [&](NodeId node) {
    return is_apart(node) && !spares_.contains(node) && are_far_apart_(holder, node) &&
           std::ranges::all_of(failed,
                               [&](NodeId other) { return other != node && are_apart_(other, node); });
  };
  if (std::ranges::any_of(partners_, is_best))
    return choose(partners_, partner_turns_[holder], is_best, now_ms, wanted);
  return choose(partners_, partner_turns_[holder], is_apart, now_ms, wanted);
}

void Placement::report_failure(NodeId node, int64_t now_ms, int64_t avoid_ms) {
  const std::lock_guard lock(mutex_);
  avoid_until_ms_[node] = std::max(avoid_until_ms_[node], now_ms + avoid_ms);
  blamed_for_sending_.erase(node);
}

void Placement::report_cut_off(NodeId holder, int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  cut_off_ms_[holder] = now_ms;
  for (const NodeId node : holders_) {
    if (node != holder && are_apart_(holder, node)) continue;
    // Later than the partner that has just been blamed, so that that one is tried first.
    avoid_until_ms_[node] = now_ms + kAvoidMs + 1;
    blamed_for_sending_.insert(node);
  }
}

bool Placement::is_cut_off_since(NodeId node, int64_t since_ms, int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  return cut_off_ms_[node] > since_ms &&
         std::ranges::any_of(holders_, [&](NodeId other) { return avoid_until_ms_[other] <= now_ms; });
}

void Placement::report_copy(NodeId holder, NodeId partner) {
  const std::lock_guard lock(mutex_);
  spares_.erase(partner);
  if (blamed_for_sending_.erase(holder) > 0) avoid_until_ms_.erase(holder);
  if (!blamed_for_sending_.contains(partner)) avoid_until_ms_.erase(partner);
}

NodeId Placement::choose(const std::vector<NodeId>& nodes, uint64_t& turn,
                         const std::function<bool(NodeId)>& allowed, int64_t now_ms,
                         std::span<const NodeId> wanted) {
  const auto is_sound = [&](NodeId node) {
    return avoid_until_ms_[node] <= now_ms && !spares_.contains(node);
  };
  for (const NodeId node : wanted) {
    if (std::ranges::count(nodes, node) > 0 && allowed(node) && is_sound(node)) return node;
  }
  NodeId fallback = kNoNode;
  for (size_t tried = 0; tried < nodes.size(); ++tried) {
    const NodeId node = nodes[turn++ % nodes.size()];
    if (!allowed(node)) continue;
    if (is_sound(node)) return node;
    if (fallback == kNoNode || avoid_until_ms_[node] < avoid_until_ms_[fallback]) fallback = node;
  }
  invariant(fallback != kNoNode, "every holder has a partner");
  return fallback;
}

}  // namespace prefixsort
