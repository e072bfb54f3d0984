#pragma once

#include <map>
#include <set>

#include "job/sourcing.h"

namespace prefixsort {

// While the only copy of some input is away no order can be final, so no tail may move. The other origins
// send their keys whole, counted as sorting, to the nodes that will own the ranges, as far as the budget
// can pay. Ranges are named by their turn.
class HeadStart {
 public:
  explicit HeadStart(JobSetting& job) : job_(job) {}

  // Gives the pending ranges to `owners`, a few at a time. `queue` has the range of each turn.
  void advance(const SourceSet& present, const std::set<uint32_t>& pending,
               const std::vector<uint32_t>& queue, const std::vector<NodeId>& owners);
  // Returns false if the task is not one of its own.
  bool settle(const Outcome& outcome);

  struct Claim {
    NodeId node = kNoNode;
    bool gathering = true;
  };
  const std::map<uint32_t, Claim>& claims() const { return claims_; }
  void release(uint32_t turn) { claims_.erase(turn); }

 private:
  struct Load {
    unsigned running = 0;
    unsigned ranges = 0;
  };

  JobSetting& job_;
  std::map<uint32_t, Claim> claims_;
  std::map<uint64_t, std::tuple<uint32_t, NodeId, uint64_t>> tasks_;  // their turns, nodes and attempts
  std::map<NodeId, Load> loads_;
};

}  // namespace prefixsort
