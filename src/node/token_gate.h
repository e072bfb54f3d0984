#pragma once

#include <deque>

#include "catalog/clock_witness.h"
#include "catalog/config/agreed_config.h"
#include "net/network.h"

namespace prefixsort {

// Lets a call through only while the node can show that the caller's token has not ended. Until it can, calls
// wait, so to others it looks like a node that is paused. Only for the network's thread, but for `tick`.
//
// A lease proves nothing if the machine has stood still with its clock. So a call under a token that a
// rotation is replacing also waits for a check of the clock.
class TokenGate {
 public:
  TokenGate(const AgreedConfig& agreed, Network& network, NodeId self, ClockWitnesses& witnesses)
      : agreed_(agreed), network_(network), self_(self), witnesses_(witnesses) {}

  // Runs `serve` now or later, or else refuses the call.
  void admit(const pb::Request& request, const std::shared_ptr<Incoming>& call, std::function<void()> serve);
  // Call it many times a second.
  void tick();

 private:
  struct Waiting {
    std::shared_ptr<Incoming> call;
    std::function<void()> serve;
    int64_t deadline_ms = 0;
    size_t bytes = 0;
    std::optional<int64_t> check_us;  // the moment that must be cleared
  };

  bool may_pass(const Waiting& one) const;
  void release();
  void refuse(Incoming& call) const;

  const AgreedConfig& agreed_;
  Network& network_;
  const NodeId self_;
  ClockWitnesses& witnesses_;
  std::deque<Waiting> waiting_;
  std::atomic<size_t> waiting_bytes_ = 0;
  Workers clock_checks_{1};
};

}  // namespace prefixsort
