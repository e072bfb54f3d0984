#pragma once

#include <atomic>

#include "protocol/calls.h"

namespace prefixsort {

using Commander = std::atomic<NodeId>;  // the sender of the highest epoch seen

// Waits for a reply on behalf of `leader`'s orders. Gives nothing once another node commands, since the
// old leader may never answer. Throws the reply's error.
inline std::optional<std::string> ask_while_leading(
    Network& network, const Commander& commander, NodeId leader, NodeId peer, const pb::Request& request,
    CallOptions options, const std::function<void()>& check = [] {}) {
  constexpr int64_t kTurnMs = 100;
  Calls calls(network, check);
  calls.start(0, peer, request, options);
  while (commander == leader) {
    std::optional<Calls::Finished> finished = calls.next_within(kTurnMs);
    if (!finished) continue;
    if (finished->reply.error) throw Error(*finished->reply.error);
    return std::move(finished->reply.body);
  }
  return std::nullopt;
}

}  // namespace prefixsort
