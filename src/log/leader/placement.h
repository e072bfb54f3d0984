#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/node_id.h"
#include "gen/dice.h"

namespace prefixsort {

// What the leader knows of a node that may store the log.
struct LogNode {
  uint32_t machine = 0;
  uint32_t rack = 0;
  bool is_up = false;        // and not being drained
  uint64_t incarnation = 0;  // differs at each start
};

// Chooses the nodes of log files: on different machines, in different racks if it can, and sound ones first.
class LogPlacement {
 public:
  static constexpr size_t kLeastCopies = 2;
  // How long a node that was slow or has failed is the last choice.
  static constexpr int64_t kRestUs = 2'000'000;

  explicit LogPlacement(uint64_t seed) : dice_(seed, 0) {}

  void set_nodes(std::map<NodeId, LogNode> nodes);
  const std::map<NodeId, LogNode>& nodes() const { return nodes_; }
  bool is_up(NodeId node) const;
  // The machines of those that are up.
  size_t count_machines(std::span<const NodeId> nodes) const;

  void note_slow(NodeId node, int64_t now_us) { slow_until_us_[node] = now_us + kRestUs; }
  // Such a node does not count as up, unless two copies cannot be had without it.
  void note_failed(NodeId node, int64_t now_us) { failed_until_us_[node] = now_us + kRestUs; }

  // Three among five machines or more, or else two.
  size_t wanted_copies() const { return wanted_copies_; }
  // Further nodes for a file that `has` these, up to the wanted copies. It gives as many as there are.
  std::vector<NodeId> choose(std::span<const NodeId> has, const std::set<NodeId>& excluded, int64_t now_us);

 private:
  std::map<NodeId, LogNode> nodes_;
  size_t wanted_copies_ = kLeastCopies;
  std::map<NodeId, int64_t> slow_until_us_;
  std::map<NodeId, int64_t> failed_until_us_;
  Dice dice_;
};

}  // namespace prefixsort
