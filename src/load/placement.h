#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "base/node_id.h"

namespace prefixsort {

// Chooses the two nodes of each chunk, in turn, and steers around nodes that have just failed. Thread-safe.
class Placement {
 public:
  static constexpr int64_t kAvoidMs = 60'000;
  using AreApart = std::function<bool(NodeId, NodeId)>;

  // Every holder needs some partner that `are_apart` allows. Those that are also far apart come first.
  Placement(
      std::vector<NodeId> holders, std::vector<NodeId> partners, AreApart are_apart, uint64_t seed,
      AreApart are_far_apart = [](NodeId, NodeId) { return true; });

  // Nodes that were down when the others were chosen. One is tried as a partner once all others have failed,
  // and is like any other partner once it has taken a copy.
  void add_spares(std::span<const NodeId> nodes);
  bool is_spare(NodeId node) {
    const std::lock_guard lock(mutex_);
    return spares_.contains(node);
  }

  struct Slot {
    NodeId holder = kNoNode;
    uint64_t chunk_id = 0;  // never repeated, and consecutive on one holder
  };
  // Skips the ids that as many earlier placements for this load may have given.
  void follow(uint8_t earlier) { first_chunk_ = uint32_t{earlier} << 24; }
  // Each takes one of the `wanted` nodes if that is as good as any.
  Slot next_slot(int64_t now_ms, std::span<const NodeId> wanted = {});
  NodeId next_partner(NodeId holder, int64_t now_ms, std::span<const NodeId> wanted = {});
  void report_failure(NodeId node, int64_t now_ms, int64_t avoid_ms = kAvoidMs);
  // The holder has reached none of its partners, so the rest of its machine is unlikely to.
  void report_cut_off(NodeId holder, int64_t now_ms);
  // Whether that has been reported of the node after `since_ms`, and another holder can stand in.
  bool is_cut_off_since(NodeId node, int64_t since_ms, int64_t now_ms);
  // Clears nodes that were blamed for what they have now done. One that can only send, or only receive,
  // stays.
  void report_copy(NodeId holder, NodeId partner);

 private:
  // The next node that is allowed and has not failed lately, or else the one that failed longest ago.
  NodeId choose(const std::vector<NodeId>& nodes, uint64_t& turn, const std::function<bool(NodeId)>& allowed,
                int64_t now_ms, std::span<const NodeId> wanted);

  std::mutex mutex_;
  std::vector<NodeId> holders_;
  std::vector<NodeId> partners_;
  AreApart are_apart_;
  AreApart are_far_apart_;
  uint64_t holder_turn_;
  std::map<NodeId, uint64_t> partner_turns_;
  uint32_t first_chunk_ = 0;
  std::map<NodeId, uint32_t> chunk_counts_;
  std::map<NodeId, int64_t> avoid_until_ms_;
  std::set<NodeId> spares_;
  std::set<NodeId> blamed_for_sending_;
  std::map<NodeId, int64_t> cut_off_ms_;
};

}  // namespace prefixsort
