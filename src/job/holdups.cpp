#include "job/holdups.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {

void Holdups::update(const std::vector<NodeId>& owners, int64_t now_ms) {
  now_ms_ = now_ms;
  std::map<NodeId, size_t> votes;
  for (const NodeId owner : owners) {
    if (world_.up(world_.nodes[owner].waiting_on)) ++votes[world_.nodes[owner].waiting_on];
  }
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  const NodeId named =
      most != votes.end() && most->second >= std::max<size_t>(2, owners.size() / 2) ? most->first : kNoNode;
  if (std::exchange(suspect_, named) != named) suspect_since_ms_ = now_ms;

  const size_t nodes = world_.nodes.size();
  if (suspect_ != kNoNode && suspected_ms() > overdue_limit_ms(nodes)) slow_ms_[suspect_] = now_ms;
  silent_.resize(nodes);
  for (NodeId node = 0; node < nodes; ++node) {
    const NodeView& view = world_.nodes[node];
    if (silent_[node] && !view.overdue) slow_ms_[node] = now_ms;
    silent_[node] = view.overdue && (view.up || silent_[node]);
  }
  // A node that seldom runs is heard from only now and then.
  std::erase_if(slow_ms_,
                [&](const auto& slow) { return now_ms - slow.second > 3 * silence_limit_ms(nodes); });
}

std::vector<NodeId> Holdups::slow_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, at_ms] : slow_ms_) nodes.push_back(node);
  return nodes;
}

}  // namespace prefixsort
