#include "simulation/faults.h"

#include "simulation/real_disk.h"

namespace prefixsort {

void RandomFaults::heal_later(const std::function<void()>& heal) {
  ++open_faults_;
  time_.after(time_.between_ms(1, time_.below(2) == 0 ? 1000 : kLongestMs), [=, this] {
    --open_faults_;
    heal();
  });
}

void RandomFaults::cut_power(NodeId node, const std::function<void()>& spoil_disk) {
  if (!nodes_[node].alive) return;
  judge_.remember(node);
  if (spoil_disk) spoil_disk();
  nodes_.kill(node);
  nodes_.alter(node).paused = false;
  heal_later([=, this] { nodes_.restart(node); });
}

void RandomFaults::strike(bool kills) {
  const NodeId node = any_node();
  const uint64_t kind = kills ? time_.below(10) : 4 + time_.below(4);
  if (kind == 0) cut_power(node);
  for (NodeId other = 0; other < nodes_.size(); ++other) {
    const bool unlucky = nodes_.machine_of(other) == unlucky_machine_;
    if (kind == 1 && unlucky) cut_power(other, [&] { nodes_[other].disk.erase(); });
    if (kind == 2 && unlucky)
      heal_later([=, this, backup = nodes_[other].disk.back_up()] { cut_power(other, backup); });
    if (kind == 3) cut_power(other);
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

std::string_view RandomFaults::strike_storage() {
  const uint64_t kind = time_.below(5);
  if (kind == 0) {
    heal_later(cluster_.back_up_etcd());
    return "losses of etcd";
  }
  const auto node = static_cast<NodeId>(unlucky_machine_);
  auto& disk = dynamic_cast<RealDisk&>(nodes_[node].disk);
  if (const NodeId keepers = cluster_.file().keepers.size(); kind == 4 && node < keepers) {
    // One keeper misses some writes. Of those that have them, one goes back with etcd, and one is away.
    const NodeId lagging = (node + 1) % keepers;
    nodes_.alter(lagging).paused = nodes_[lagging].alive;
    heal_later([=, this, restore = disk.back_up(), restore_etcd = cluster_.back_up_etcd()] {
      nodes_.alter(lagging).paused = false;
      cut_power(node, restore);
      cut_power((node + 2) % keepers);
      restore_etcd();
    });
    return "keepers gone back";
  }
  if (kind == 1) cut_power(node);
  return rot();
}

std::string_view RandomFaults::rot() {
  // Rot just after a check can fool anyone.
  constexpr int64_t kUnreadMs = 10'000;
  const auto node = static_cast<NodeId>(unlucky_machine_);
  auto& disk = dynamic_cast<RealDisk&>(nodes_[node].disk);
  bool has_rotted = false;
  for (uint64_t left = 1 + time_.below(6); left > 0; --left)
    has_rotted |= disk.rot(nodes_[node].alive ? kUnreadMs : 0);
  // An old disk may bring it back until then.
  ++open_faults_;
  time_.after(4 * kLongestMs, [this, &disk] {
    --open_faults_;
    disk.scrub();
  });
  return !has_rotted ? "" : (nodes_[node].alive ? "rot on a running node" : "rot on a stopped node");
}

}  // namespace prefixsort
