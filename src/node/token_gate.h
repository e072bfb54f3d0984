#pragma once

#include <deque>

#include "catalog/config/agreed_config.h"
#include "net/network.h"

namespace prefixsort {

// Lets a call through only while the node can show that the caller's token has not ended. Until it can, calls
// wait, so to others it looks like a node that is paused. Only for the network's thread, but for `tick`.
class TokenGate {
 public:
  TokenGate(const AgreedConfig& agreed, Network& network, NodeId self)
      : agreed_(agreed), network_(network), self_(self) {}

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
  };

  void release();
  void refuse(Incoming& call) const;

  const AgreedConfig& agreed_;
  Network& network_;
  const NodeId self_;
  std::deque<Waiting> waiting_;
  std::atomic<size_t> waiting_bytes_ = 0;
};

}  // namespace prefixsort
