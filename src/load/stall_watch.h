#pragma once

#include <map>
#include <vector>

#include "base/clock.h"
#include "protocol/calls.h"

namespace prefixsort {

// Tells a slow call from a stalled one, by asking the nodes that work on it for a sign of life.
class StallWatch {
 public:
  StallWatch(Network& network, const std::vector<NodeId>& nodes, Charge charge = {});

  // Is told each time that a node is gone, or has been silent for some seconds.
  std::function<void(NodeId, const Error&)> on_silence = [](NodeId, const Error& error) {
    throw Error(error);
  };

  // The work needs this storage, so a node where it hangs counts as silent.
  pb::Hangs needs;

  // Call this often while waiting.
  void check();
  // The node has done its share, so it may go silent.
  void release(NodeId node) { heard_ms_.erase(node); }
  // It was alive at this time or later, unless that is when the watch began.
  int64_t heard_ms(NodeId node) const { return heard_ms_.at(node); }

 private:
  Calls probes_;
  std::map<NodeId, int64_t> heard_ms_;
  Charge charge_;
  int64_t probed_ms_ = steady_ms();
};

}  // namespace prefixsort
