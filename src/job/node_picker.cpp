#include "job/node_picker.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace prefixsort {

void NodePicker::update(int64_t now_ms) {
  now_ms_ = now_ms;
  // Each node's turn starts opposite it, so that the first round of targets is spread over all nodes.
  while (standing_.size() < world_.nodes.size())
    standing_.push_back({.turn = standing_.size() + ((world_.nodes.size() - 1) / 2)});
}

// A node that was lost for being slow comes back as soon as it is left alone, and would then hold up the last
// ranges. So it sits out, for as long as the rest can easily do its share.
void NodePicker::distrust_absent_nodes() {
  if (std::exchange(seen_version_, world_.version) == world_.version) return;
  size_t away = 0;
  size_t others = 0;
  for (NodeId node = 0; node < standing_.size(); ++node) {
    if (world_.nodes[node].drained) continue;
    standing_[node].was_away |= !world_.up(node);
    ++(standing_[node].was_away ? away : others);
  }
  if (7 * away <= others) return;
  for (Standing& standing : standing_) standing.was_away = false;
}

void NodePicker::note_failure(NodeId node) {
  if (node >= standing_.size()) return;
  Standing& standing = standing_[node];
  standing.failures = std::min(standing.failures + 1, 7U);
  standing.rest_until_ms = now_ms_ + (int64_t{50} << standing.failures);
}

void NodePicker::note_cut(NodeId from, NodeId to) {
  constexpr int64_t kFirstShunMs = 15'000;
  if (std::max(from, to) >= standing_.size() || from == to || !reaches(from, to)) return;
  Standing& standing = standing_[from];
  standing.cut_until_ms[to] = now_ms_ + (kFirstShunMs << std::min(standing.cuts++, 6U));
}

bool NodePicker::reaches(NodeId from, NodeId to) const {
  const auto& cuts = standing_[from].cut_until_ms;
  const auto found = cuts.find(to);
  return found == cuts.end() || found->second <= now_ms_;
}

// A node that is down or slow is in no source set, if the job can help it.
bool NodePicker::reaches_all(NodeId from) const {
  return std::ranges::all_of(standing_[from].cut_until_ms, [&](const auto& cut) {
    return cut.second <= now_ms_ || !world_.up(cut.first) || slow(cut.first);
  });
}

template <typename Nodes>
NodeId NodePicker::next_of(const Nodes& nodes, NodeId from, bool apart) {
  for (size_t tries = 0; tries < nodes.size(); ++tries) {
    const NodeId node = nodes[static_cast<NodeId>(++standing_[from].turn % nodes.size())];
    if (usable(node) && world_.machine(node) != world_.machine(from) && reaches(from, node) &&
        (!apart || world_.copy_sets.apart(from, node)))
      return node;
  }
  return kNoNode;
}

NodeId NodePicker::recovery_target(NodeId from) {
  const auto everyone = std::views::iota(NodeId{0}, static_cast<NodeId>(standing_.size()));
  for (const bool apart : {true, false}) {
    if (const NodeId target = next_of(everyone, from, apart); target != kNoNode) return target;
  }
  // A slow node is better than none.
  const auto found = std::ranges::find_if(everyone, [&](NodeId node) {
    return world_.keeps(node) && rested(node) && world_.machine(node) != world_.machine(from);
  });
  return found == everyone.end() ? kNoNode : *found;
}

NodeId NodePicker::mirror_target(NodeId from) {
  const NodeId target = next_of(world_.copy_sets.partners(from), from, true);
  return target != kNoNode ? target : recovery_target(from);
}

}  // namespace prefixsort
