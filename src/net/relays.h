#pragma once

#include <map>
#include <mutex>

#include "net/network.h"

namespace prefixsort {

// Carries calls past a dead link, through a third node. After a call has met silence, a few other nodes are
// asked to ping its peer, and the first that gets through is the relay until the peer answers a ping itself.
// Both hops are charged as the call is, and the second also counts as repeated.
//
// But for `relay_for`, it runs on the network's thread.
class Relays {
 public:
  struct Links {
    std::function<void(NodeId, std::string, CallOptions, Network::Callback)> call;  // with no relay
    std::function<void(NodeId)> stop_dialing;  // fails the calls that wait for a connection to it
  };
  Relays(const NetworkOptions& options, Links links) : options_(options), links_(std::move(links)) {}

  NodeId relay_for(NodeId peer) const;  // kNoNode if there is none
  void call(NodeId peer, std::string request, CallOptions options, Network::Callback done);
  // Returns true if it is a request for this node's handler, which then bears its first sender's name.
  bool accept(const std::shared_ptr<Incoming>& incoming);
  // Fails the relayed calls to the peer.
  void abandon(NodeId peer);
  // Call about once a second.
  void tick(int64_t now_ms);

 private:
  struct Route {
    NodeId relay = kNoNode;
    int64_t used_ms = 0;
    bool pinging = false;
    unsigned searches = 0;  // in vain
    int64_t next_search_ms = 0;
  };

  void call_through(NodeId relay, NodeId peer, std::string_view envelope, CallOptions options,
                    Network::Callback done);
  void search(NodeId peer);
  void set_relay(NodeId peer, NodeId relay);

  const NetworkOptions& options_;
  Links links_;
  mutable std::mutex mutex_;  // for `relay_for`, and whatever changes its answer
  std::map<NodeId, Route> routes_;
  std::map<std::pair<NodeId, uint64_t>, Network::Callback> open_;  // by peer and number
  uint64_t last_call_ = 0;
};

}  // namespace prefixsort
