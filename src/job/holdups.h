#pragma once

#include <map>
#include <vector>

#include "job/world.h"

namespace prefixsort {

// Finds the nodes that hold a job up.
class Holdups {
 public:
  explicit Holdups(const World& world) : world_(world) {}

  // Call a few times a second, with the nodes that have ranges.
  void update(const std::vector<NodeId>& owners, int64_t now_ms);

  // The origin that half of the owners wait on, or kNoNode.
  NodeId suspect() const { return suspect_; }
  // Whether it has been for that long, and has sent at under a third of the speed that the nodes have shown.
  // On a thin link, a sound origin can be seconds behind.
  bool suspect_is_slow(int64_t for_ms) const;
  // Whether it has been for that long, and the nodes never had a chance to show their speed.
  bool suspect_from_start(int64_t for_ms) const {
    return suspect_ != kNoNode && unhindered_ms_ < for_ms && now_ms_ - suspect_since_ms_ > for_ms;
  }
  // Those that have lately been a slow suspect, or have missed heartbeats and come back.
  std::vector<NodeId> slow_nodes() const;

 private:
  void measure_speed();

  const World& world_;
  int64_t now_ms_ = 0;
  NodeId suspect_ = kNoNode;
  int64_t suspect_since_ms_ = 0;
  uint64_t suspect_sent_bytes_ = 0;   // by then
  std::vector<uint64_t> sent_bytes_;  // by node, at `measured_ms_`
  int64_t measured_ms_ = 0;
  int64_t unhindered_ms_ = 0;          // for how long there have been owners, and no suspect
  uint64_t peak_bytes_per_s_ = 0;      // of the median node
  std::vector<bool> silent_;           // by node, since it was up
  std::map<NodeId, int64_t> slow_ms_;  // when each last was
};

}  // namespace prefixsort
