#include "job/scheduling/early_mirror.h"

#include <algorithm>

#include "job/scheduling/safety.h"
#include "protocol/timing.h"

namespace prefixsort {

// A copy must not take the room that the job's own files may yet need. Packed, all of a node's keys take less
// than half of their front-coded bytes, and it may get as much again of its partners'.
void EarlyMirror::note_segment(NodeId owner, uint64_t attempt, uint64_t weight, uint64_t free_bytes) {
  nodes_.resize(job_.nodes());
  Node& node = nodes_[owner];
  node.unmirrored.push_back({attempt, weight});
  node.unmirrored_weight += weight;
  node.has_room = job_.plan && free_bytes > 3 * job_.plan->front_coded_bytes() / nodes_.size();
}

// Copies take some of a core too.
bool EarlyMirror::is_free(NodeId node) const {
  const NodeView& view = job_.world.nodes[node];
  return job_.picker.usable(node) && !nodes_[node].has_failed && !view.is_behind && view.speed == 1 &&
         view.bottleneck != pb::BOTTLENECK_CORES && view.bottleneck != pb::BOTTLENECK_DISKS;
}

void EarlyMirror::advance(const std::function<bool(NodeId)>& needs_link) {
  constexpr int64_t kLeastLullMs = 300;  // the end of a small job is shorter
  if (job_.now_ms() < next_look_ms_) return;
  next_look_ms_ = job_.now_ms() + (survey_ms(job_.nodes()) / 4);
  nodes_.resize(job_.nodes());
  std::vector<NodeId> senders;
  size_t fetching = 0;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    fetching += needs_link(node) ? 1 : 0;
    if (!nodes_[node].unmirrored.empty() && !nodes_[node].sends && is_free(node)) senders.push_back(node);
  }
  // Every node serves those that fetch, and other jobs may need the links.
  if (2 * fetching > nodes_.size() || job_.world.running_jobs > 1) busy_ms_ = job_.now_ms();
  if (job_.now_ms() - busy_ms_ < kLeastLullMs) return;
  // The fullest would be the last to be mirrored.
  std::ranges::sort(senders, std::greater(), [&](NodeId node) { return nodes_[node].unmirrored_weight; });
  for (const NodeId from : senders) {
    NodeId best = kNoNode;
    for (const NodeId to : job_.world.copy_sets.partners(from)) {
      const Node& partner = nodes_[to];
      if (partner.has_room && !partner.receives && is_free(to) && !needs_link(to) &&
          (best == kNoNode || partner.taken_weight < nodes_[best].taken_weight))
        best = to;
    }
    if (best != kNoNode) copy(from, best);
  }
}

void EarlyMirror::copy(NodeId from, NodeId to) {
  const Segment segment = nodes_[from].unmirrored.front();
  nodes_[from].unmirrored.pop_front();
  nodes_[from].unmirrored_weight -= segment.weight;
  if (job_.files.holders(pb::KIND_SEGMENT, segment.attempt) != std::vector{from}) return;
  nodes_[from].sends = nodes_[to].receives = true;
  nodes_[to].taken_weight += segment.weight;
  NodeCommand& command = job_.commands.emplace_back(copy_command(
      file_name(job_.record.id(), pb::KIND_SEGMENT, segment.attempt), from, to, Counter::kMirror));
  command.settled = [=, this](const Outcome& outcome) {
    nodes_[from].sends = nodes_[to].receives = false;
    for (const NodeId node : {from, to}) nodes_[node].has_failed |= outcome.error.has_value();
    next_look_ms_ = std::min(next_look_ms_, job_.now_ms() + (std::ssize(nodes_) / 16));
  };
}

}  // namespace prefixsort
