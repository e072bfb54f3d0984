#include "log/leader/placement.h"

#include <optional>
#include <tuple>

namespace prefixsort {

void LogPlacement::set_nodes(std::map<NodeId, LogNode> nodes) {
  constexpr size_t kMachinesForThree = 5;
  std::set<uint32_t> machines;
  for (const auto& [id, node] : nodes) {
    machines.insert(node.machine);
    if (const auto was = nodes_.find(id); was != nodes_.end() && was->second.incarnation != node.incarnation)
      failed_until_us_.erase(id);
  }
  nodes_ = std::move(nodes);
  wanted_copies_ = machines.size() >= kMachinesForThree ? 3 : kLeastCopies;
}

bool LogPlacement::is_up(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.is_up;
}

size_t LogPlacement::count_machines(std::span<const NodeId> nodes) const {
  std::set<uint32_t> machines;
  for (const NodeId node : nodes)
    if (is_up(node)) machines.insert(nodes_.at(node).machine);
  return machines.size();
}

std::vector<NodeId> LogPlacement::choose(std::span<const NodeId> has, const std::set<NodeId>& excluded,
                                         int64_t now_us) {
  for (auto* resting : {&slow_until_us_, &failed_until_us_})
    std::erase_if(*resting, [&](const auto& node) { return node.second <= now_us; });
  std::set<uint32_t> machines;
  std::set<uint32_t> racks;
  const auto take = [&](NodeId node) {
    machines.insert(nodes_.at(node).machine);
    racks.insert(nodes_.at(node).rack);
  };
  for (const NodeId node : has)
    if (is_up(node)) take(node);
  std::vector<NodeId> chosen;
  while (machines.size() < wanted_copies_) {
    std::optional<std::tuple<bool, bool, bool, uint64_t, NodeId>> best;
    for (const auto& [id, node] : nodes_) {
      const bool has_failed = failed_until_us_.contains(id);
      if (!node.is_up || machines.contains(node.machine) || excluded.contains(id) ||
          (has_failed && machines.size() >= kLeastCopies))
        continue;
      const std::tuple rank(has_failed, slow_until_us_.contains(id), racks.contains(node.rack), dice_.next(),
                            id);
      if (!best || rank < *best) best = rank;
    }
    if (!best) break;
    chosen.push_back(std::get<NodeId>(*best));
    take(chosen.back());
  }
  return chosen;
}

}  // namespace prefixsort
