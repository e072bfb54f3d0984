#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "net/network.h"

namespace prefixsort {

// Carries calls past a dead link, through third nodes. After a call has met silence, a few other nodes are
// asked to ping its peer. Those that get through take turns as its relay, until it answers a ping itself.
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

  NodeId relay_for(NodeId peer);  // the next in turn, or kNoNode
  void call(NodeId peer, std::string request, CallOptions options, Network::Callback done);
  // Returns true if it is a request for this node's handler, which then bears its first sender's name.
  bool accept(const std::shared_ptr<Incoming>& incoming);
  // Fails the relayed calls to the peer.
  void abandon(NodeId peer);
  // Call about once a second.
  void tick();

 private:
  struct Route {
    std::vector<NodeId> relays;
    size_t turn = 0;
    bool pinging = false;
    unsigned searches = 0;  // in vain
    int64_t next_search_ms = 0;
  };

  void call_through(NodeId relay, NodeId peer, std::string_view envelope, CallOptions options,
                    Network::Callback done);
  void search(NodeId peer);
  void ask_candidates(NodeId peer, size_t count);
  void add_relay(NodeId peer, NodeId relay);
  bool relays_to(NodeId peer) const { return routes_.contains(peer) && !routes_.at(peer).relays.empty(); }

  const NetworkOptions& options_;
  Links links_;
  std::mutex mutex_;  // for `relay_for`, and whatever changes its answer
  std::map<NodeId, Route> routes_;
  std::map<std::pair<NodeId, uint64_t>, Network::Callback> open_;  // by peer and number
  uint64_t last_call_ = 0;
};

}  // namespace prefixsort
