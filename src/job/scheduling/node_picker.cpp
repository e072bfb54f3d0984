#include "job/scheduling/node_picker.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {

void NodePicker::update() {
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
  standing.rest_until_ms = world_.now_ms + (int64_t{50} << standing.failures);
}

void NodePicker::note_cut(NodeId from, NodeId to) {
  if (std::max(from, to) >= standing_.size() || from == to || !reaches_all(from)) return;
  Standing& standing = standing_[from];
  standing.cut_from = to;
  standing.cut_until_ms =
      world_.now_ms + (link_patience_ms(standing_.size()) << std::min(++standing.cuts, 7U));
}

// A node that is down or slow is in no source set, if the job can help it.
bool NodePicker::reaches_all(NodeId node) const {
  const Standing& standing = standing_[node];
  return standing.cut_until_ms <= world_.now_ms || !world_.up(standing.cut_from) || slow(standing.cut_from);
}

template <typename Nodes>
NodeId NodePicker::next_of(const Nodes& nodes, NodeId from, bool apart, const Cost& cost) {
  const auto rank = [&](NodeId node) {
    const auto refused = refusals_.find(world_.machine(node));
    return std::pair(refused == refusals_.end() ? 0U : refused->second, cost(node));
  };
  NodeId best = kNoNode;
  const size_t last_turn = standing_[from].turn;
  for (size_t turn = last_turn + 1; turn <= last_turn + nodes.size(); ++turn) {
    const NodeId node = nodes[static_cast<NodeId>(turn % nodes.size())];
    if (!usable(node) || node == world_.spared || world_.machine(node) == world_.machine(from) ||
        (apart && !world_.copy_sets.apart(from, node)) || (best != kNoNode && rank(node) >= rank(best)))
      continue;
    best = node;
    standing_[from].turn = turn;
    if (rank(best) == std::pair(0U, 0.0)) break;
  }
  return best;
}

NodeId NodePicker::recovery_target(NodeId from, const Cost& cost) {
  const auto everyone = std::views::iota(NodeId{0}, static_cast<NodeId>(standing_.size()));
  for (const bool apart : {true, false}) {
    if (const NodeId target = next_of(everyone, from, apart, cost); target != kNoNode) return target;
  }
  // A slow node is better than none.
  const auto found = std::ranges::find_if(everyone, [&](NodeId node) {
    return world_.keeps(node) && rested(node) && world_.machine(node) != world_.machine(from);
  });
  return found == everyone.end() ? kNoNode : *found;
}

NodeId NodePicker::near_target(NodeId from, const Cost& cost) {
  std::vector<NodeId> near;
  for (NodeId node = 0; node < standing_.size(); ++node) {
    if (!world_.copy_sets.apart(from, node)) near.push_back(node);
  }
  const NodeId target = next_of(near, from, false, cost);
  return target != kNoNode ? target : recovery_target(from, cost);
}

NodeId NodePicker::mirror_target(NodeId from, const Cost& cost) {
  const NodeId target = next_of(world_.copy_sets.partners(from), from, true, cost);
  return target != kNoNode ? target : recovery_target(from, cost);
}

}  // namespace prefixsort
