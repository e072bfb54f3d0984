#include "job/holdups.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {

void Holdups::update(const std::vector<NodeId>& owners, int64_t now_ms) {
  if (!owners.empty() && now_ms_ != 0 && suspect_ == kNoNode) unhindered_ms_ += now_ms - now_ms_;
  now_ms_ = now_ms;
  std::map<NodeId, size_t> votes;
  for (const NodeId owner : owners) {
    if (world_.up(world_.nodes[owner].waiting_on)) ++votes[world_.nodes[owner].waiting_on];
  }
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  const NodeId named =
      most != votes.end() && most->second >= std::max<size_t>(2, owners.size() / 2) ? most->first : kNoNode;
  if (std::exchange(suspect_, named) != named && named != kNoNode) {
    suspect_since_ms_ = now_ms;
    suspect_sent_bytes_ = world_.nodes[named].sent_bytes;
  }
  measure_speed();

  const size_t nodes = world_.nodes.size();
  if (suspect_is_slow(overdue_limit_ms(nodes)) || suspect_from_start(2 * silence_limit_ms(nodes)))
    slow_ms_[suspect_] = now_ms;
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

void Holdups::measure_speed() {
  const int64_t elapsed_ms = now_ms_ - measured_ms_;
  if (elapsed_ms < 2 * overdue_limit_ms(world_.nodes.size())) return;
  std::vector<uint64_t> rises;
  for (NodeId node = 0; node < sent_bytes_.size(); ++node) {
    const uint64_t sent_bytes = world_.nodes[node].sent_bytes;
    rises.push_back(sent_bytes - std::min(sent_bytes, sent_bytes_[node]));
  }
  std::ranges::sort(rises);
  if (!rises.empty())
    peak_bytes_per_s_ = std::max(peak_bytes_per_s_, rises[rises.size() / 2] * 1000 / elapsed_ms);
  sent_bytes_.clear();
  for (const NodeView& node : world_.nodes) sent_bytes_.push_back(node.sent_bytes);
  measured_ms_ = now_ms_;
}

bool Holdups::suspect_is_slow(int64_t for_ms) const {
  const int64_t elapsed_ms = now_ms_ - suspect_since_ms_;
  if (suspect_ == kNoNode || elapsed_ms < for_ms) return false;
  const uint64_t sent_bytes = world_.nodes[suspect_].sent_bytes;
  const uint64_t bytes_per_s = (sent_bytes - std::min(sent_bytes, suspect_sent_bytes_)) * 1000 / elapsed_ms;
  return 3 * bytes_per_s <= peak_bytes_per_s_;
}

std::vector<NodeId> Holdups::slow_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, at_ms] : slow_ms_) nodes.push_back(node);
  return nodes;
}

}  // namespace prefixsort
