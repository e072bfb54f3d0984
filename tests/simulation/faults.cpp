#include "simulation/faults.h"

namespace prefixsort {

void RandomFaults::heal_later(const std::function<void()>& heal) {
  ++open_faults_;
  time_.after(time_.between_ms(1, time_.below(2) == 0 ? 1000 : kLongestMs), [=, this] {
    --open_faults_;
    heal();
  });
}

void RandomFaults::cut_power(NodeId node, const std::optional<SimulatedDisk::Files>& next_disk) {
  if (!nodes_[node].alive) return;
  judge_.remember(node);
  if (next_disk) nodes_.alter(node).disk.replace(*next_disk);
  nodes_.kill(node);
  nodes_.alter(node).paused = false;
  heal_later([=, this] { nodes_.restart(node); });
}

void RandomFaults::strike(bool kills) {
  const NodeId node = any_node();
  const uint64_t kind = kills ? time_.below(10) : 4 + time_.below(4);
  if (kind == 0) cut_power(node, std::nullopt);
  for (NodeId other = 0; other < nodes_.size(); ++other) {
    const bool unlucky = nodes_.machine_of(other) == unlucky_machine_;
    if (kind == 1 && unlucky) cut_power(other, SimulatedDisk::Files());
    if (kind == 2 && unlucky)
      heal_later([=, this, backup = nodes_[other].disk.files()] { cut_power(other, backup); });
    if (kind == 3) cut_power(other, std::nullopt);
  }
  if (kind == 3 || kind == 4) cluster_.elect(node);
  if (kind == 5 || kind == 6) {
    nodes_.alter(node).paused = nodes_[node].alive;
    heal_later([=, this] { nodes_.alter(node).paused = false; });
  } else if (kind == 7) {
    nodes_.alter(node).slow = true;
    heal_later([=, this] { nodes_.alter(node).slow = false; });
  } else if (kind == 8) {
    nodes_.alter(node).tasks_to_fail = 1 + time_.below(2);
  } else if (kind == 9 && nodes_.machines() > 3 && drained_ == kNoNode) {
    cluster_.drain(drained_ = node);
  }
}

}  // namespace prefixsort
