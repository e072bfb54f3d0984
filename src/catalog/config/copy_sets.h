#pragma once

#include <span>
#include <vector>

#include "base/node_id.h"

namespace prefixsort {

struct ClusterFile;

// The one policy for where the two copies of a file belong. journal/racks.md has the rivals.
//
// The machines stand in a ring, rack by rack, and each one's partners are the three or four opposite it. So
// few pairs of machines share files (copysets: Cidon et al., 2013), yet several share a repair.
class CopySets {
 public:
  CopySets() = default;
  explicit CopySets(const ClusterFile& cluster);
  bool operator==(const CopySets&) const = default;

  // Whether the machines that take data are in two racks or more.
  bool has_racks() const { return has_racks_; }
  // Whether the nodes are in different racks. With no racks: whether they are far apart in the host list,
  // since people list hosts rack by rack.
  bool apart(NodeId one, NodeId other) const;
  // The first choice for second copies of the node's files. All are apart from it. A drained machine has
  // none.
  std::span<const NodeId> partners(NodeId node) const;

 private:
  struct Machine {
    uint32_t rack = 0;
    uint32_t position = 0;        // in the ring
    std::vector<NodeId> nodes{};  // that are not drained
    std::vector<NodeId> partners{};
    bool operator==(const Machine&) const = default;
  };
  bool may_pair(const Machine& one, const Machine& other) const;
  void pair_up(const std::vector<Machine*>& ring);

  std::vector<Machine> machines_;
  std::vector<uint32_t> machine_of_;
  bool has_racks_ = false;
  uint32_t least_distance_ = 1;
};

}  // namespace prefixsort
