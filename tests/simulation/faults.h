#pragma once

#include "simulation/survival.h"

namespace prefixsort {

// Strikes at random. Any node may fail, but only one machine ever loses what it had synced, and each fault
// but a drain heals.
class RandomFaults {
 public:
  static constexpr int64_t kLongestMs = 12'000;

  RandomFaults(Timeline& time, SimulatedNodes& nodes, SimulatedCluster& cluster, SurvivalJudge& judge)
      : time_(time), nodes_(nodes), cluster_(cluster), judge_(judge) {}

  // Without `kills`: only a pause, slowness or a change of leader.
  void strike(bool kills);
  // Those that take the real store and keepers: rot, and keepers or an etcd that lose writes. Returns which
  // it was, or nothing if it found nothing to strike.
  std::string_view strike_storage();
  std::string_view rot();
  bool healed() const { return open_faults_ == 0; }
  NodeId drained() const { return drained_; }
  NodeId any_node() { return static_cast<NodeId>(time_.below(nodes_.size())); }

 private:
  void heal_later(const std::function<void()>& heal);
  void cut_power(NodeId node, const std::function<void()>& spoil_disk = {});

  Timeline& time_;
  SimulatedNodes& nodes_;
  SimulatedCluster& cluster_;
  SurvivalJudge& judge_;
  const uint64_t unlucky_machine_ = time_.below(nodes_.machines());
  unsigned open_faults_ = 0;
  NodeId drained_ = kNoNode;
};

}  // namespace prefixsort
