#include "cluster/config_quorum.h"

#include <algorithm>
#include <ranges>

namespace prefixsort {

bool ConfigVoters::are_all() const {
  return !present.empty() && std::ranges::all_of(std::views::join(groups), [&](NodeId node) {
    return present.contains(node) || lost.contains(node);
  });
}

bool ConfigVoters::are_most() const {
  return std::ranges::all_of(groups, [&](const std::vector<NodeId>& group) {
    const size_t count = std::ranges::count_if(group, [&](NodeId node) { return present.contains(node); });
    return 2 * count > group.size();
  });
}

// A majority may rest on a keeper that has forgotten what it accepted, or on added hosts that never knew it.
// The catalogue's rule allows for both.
bool ConfigVoters::are_quorum(KeeperAnswers catalogs, bool has_leader) const {
  if (are_all()) return true;
  const std::optional<keeper::Config> config = newest_config(catalogs);
  if (!config) return are_most();
  for (auto& [node, answer] : catalogs) answer.mutable_lost()->Assign(lost.begin(), lost.end());
  return (are_most() || has_leader || !lost.empty()) && is_read_quorum(*config, catalogs);
}

std::optional<keeper::Config> newest_config(const KeeperAnswers& catalogs) {
  std::optional<keeper::Config> config;
  Stamp newest;
  for (const auto& [node, answer] : catalogs) {
    if (answer.config().empty() || to_stamp(answer.stamp()) <= newest) continue;
    newest = to_stamp(answer.stamp());
    config = parse_config(answer.config());
  }
  return config;
}

}  // namespace prefixsort
