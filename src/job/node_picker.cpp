#include "job/node_picker.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

constexpr uint32_t kGroupMachines = 4;

}  // namespace

void NodePicker::update(int64_t now_ms) {
  now_ms_ = now_ms;
  if (standing_.size() != world_.nodes.size()) form_groups();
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

void NodePicker::form_groups() {
  standing_.resize(world_.nodes.size());
  const uint32_t machines = std::ranges::max(world_.nodes, {}, &NodeView::machine).machine + 1;
  groups_.assign(std::max(1U, machines / kGroupMachines) + 1, {});
  for (NodeId node = 0; node < world_.nodes.size(); ++node) {
    groups_[std::min<size_t>(world_.machine(node) / kGroupMachines, groups_.size() - 2)].push_back(node);
    groups_.back().push_back(node);  // the last group is everyone
    standing_[node].turn = node;
  }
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
NodeId NodePicker::next_of(const Nodes& nodes, NodeId from, size_t& turn) const {
  for (size_t tries = 0; tries < nodes.size(); ++tries) {
    const NodeId node = nodes[++turn % nodes.size()];
    if (usable(node) && world_.machine(node) != world_.machine(from) && reaches(from, node)) return node;
  }
  return kNoNode;
}

NodeId NodePicker::recovery_target(NodeId from) {
  const NodeId target = next_of(groups_.back(), from, standing_[from].turn);
  if (target != kNoNode) return target;
  // A slow node is better than none.
  const auto found = std::ranges::find_if(groups_.back(), [&](NodeId node) {
    return world_.keeps(node) && rested(node) && world_.machine(node) != world_.machine(from);
  });
  return found == groups_.back().end() ? kNoNode : *found;
}

NodeId NodePicker::mirror_target(NodeId from) {
  const auto& group = groups_[std::min<size_t>(world_.machine(from) / kGroupMachines, groups_.size() - 2)];
  const NodeId target = next_of(group, from, standing_[from].turn);
  return target != kNoNode ? target : recovery_target(from);
}

}  // namespace prefixsort
