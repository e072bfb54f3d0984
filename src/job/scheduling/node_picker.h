#pragma once

#include <map>
#include <set>
#include <vector>

#include "job/world.h"

namespace prefixsort {

// Chooses the nodes that get work and copies, and steers clear of those that have just failed or are slow.
class NodePicker {
 public:
  explicit NodePicker(const World& world) : world_(world) {}

  // Call before the rest, whenever the world has changed.
  void update();

  // Whether the node should get new work, once it is rested.
  bool trusted(NodeId node) const { return world_.keeps(node) && !slow(node) && !standing_[node].was_away; }
  bool usable(NodeId node) const { return trusted(node) && rested(node); }
  bool rested(NodeId node) const {
    return node >= standing_.size() || standing_[node].rest_until_ms <= world_.now_ms;
  }
  bool slow(NodeId node) const { return slow_.contains(node); }
  // Whether the node is worth trying with work that calls every other.
  bool reaches_all(NodeId node) const;
  void distrust_absent_nodes();
  void note_failure(NodeId node);
  // Its machine's other nodes may share that disk, so copies go to other machines first.
  void note_disk_refusal(NodeId node) { ++refusals_[world_.machine(node)]; }
  // A call failed on the way, though both nodes are up. The caller sits out, for longer each time.
  void note_cut(NodeId from, NodeId to);
  void note_success(NodeId node) { standing_[node].failures = 0; }
  void note_slow(NodeId node) { slow_.insert(node); }
  // It is reading its input, or has just done so, well after the others.
  void note_late(NodeId node, int64_t until_ms) { standing_[node].late_until_ms = until_ms; }
  bool is_late(NodeId node) const { return world_.now_ms < standing_[node].late_until_ms; }

  // Both return the cheapest node on another machine than `from`, or kNoNode. Equals take turns.
  // It is apart from it too (catalog/config/copy_sets.h), unless no such node is usable.
  using Cost = std::function<double(NodeId)>;  // 0 at best
  static double no_cost(NodeId /*node*/) { return 0; }
  // Recovery files go all over the cluster, so that a lost machine's ranges are rebuilt in parallel.
  NodeId recovery_target(NodeId from, const Cost& cost = no_cost);
  // One that is not apart, if there is any.
  NodeId near_target(NodeId from, const Cost& cost);
  // Mirrors go to the node's partners.
  NodeId mirror_target(NodeId from, const Cost& cost = no_cost);

 private:
  struct Standing {
    unsigned failures = 0;
    int64_t rest_until_ms = 0;
    int64_t late_until_ms = 0;
    bool was_away = false;
    size_t turn = 0;
    NodeId cut_from = kNoNode;
    int64_t cut_until_ms = 0;
    unsigned cuts = 0;
  };
  template <typename Nodes>
  NodeId next_of(const Nodes& nodes, NodeId from, bool apart, const Cost& cost);

  const World& world_;
  uint64_t seen_version_ = 0;
  std::vector<Standing> standing_;
  std::set<NodeId> slow_;
  std::map<uint32_t, unsigned> refusals_;  // by machine
};

}  // namespace prefixsort
