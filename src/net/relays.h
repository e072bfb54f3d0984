#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "net/network.h"

namespace prefixsort {

// Carries calls past a dead link, through third nodes. While a peer's kernel is silent, one other node at a
// time is asked to ping it, over the connections that those pairs keep anyway. If two hops succeed while the
// direct one is still silent, calls go round, so a network that is slow all over sets off nothing. Those that
// got through take turns as the peer's relay, until the link works again. Both hops are charged as the call
// is, and the second also counts as repeated.
//
// A client's calls go round only in the control lane. Its keys have other holders, and must not be metered.
//
// But for `relay_for`, it runs on the network's thread.
class Relays {
 public:
  struct Links {
    std::function<void(NodeId, std::string, CallOptions, Network::Callback)> call;  // with no relay
    std::function<bool(NodeId, Lane)> is_connected;
    std::function<bool(NodeId, int64_t)> silent_since;
    std::function<void(NodeId)> release_calls;         // those on its silent connections
    std::function<bool(NodeId, int64_t)> works_again;  // since that time
  };
  Relays(const NetworkOptions& options, Meter& meter, Links links)
      : options_(options), meter_(meter), links_(std::move(links)) {}

  NodeId relay_for(NodeId peer, bool takes_turns = true);  // or kNoNode
  void call(NodeId peer, std::string request, CallOptions options, Network::Callback done);
  // Returns true if it is a request for this node's handler, which then bears its first sender's name.
  bool accept(const std::shared_ptr<Incoming>& incoming);
  // Fails the relayed calls to the peer.
  void abandon(NodeId peer);
  // A connection to the peer is silent, and may be dead.
  void note_silence(NodeId peer);
  // Call a few times a second.
  void tick(int64_t now_ms);

 private:
  struct Route {
    std::vector<NodeId> relays;
    size_t turn = 0;
    NodeId came_through = kNoNode;  // the peer's own latest call, if that was relayed
    unsigned outages = 0;
    bool failed = false;     // the last direct call met silence to its end
    bool confirmed = false;  // the link has stayed dead
    int64_t search_gap_ms = 0;
    int64_t next_search_ms = 0;
    int64_t since_ms = 0;      // calls have gone round
    int64_t next_look_ms = 0;  // at the link
  };
  struct OpenCall {
    NodeId relay = kNoNode;
    Network::Callback done;
  };

  void release_stranded_calls();
  void call_directly(NodeId peer, std::string request, CallOptions options, Network::Callback done);
  void send(bool pings, NodeId peer, std::string request, CallOptions options, Network::Callback done);
  void call_through(NodeId relay, NodeId peer, std::string_view envelope, CallOptions options,
                    Network::Callback done);
  Route& route_to(NodeId peer);
  void search(NodeId peer, bool failed);
  void ask_candidates(NodeId peer, size_t count);
  void add_relay(NodeId peer, NodeId relay, int64_t asked_ms);
  bool relays_to(NodeId peer) const { return routes_.contains(peer) && !routes_.at(peer).relays.empty(); }

  const NetworkOptions& options_;
  Meter& meter_;
  Links links_;
  std::mutex mutex_;  // for `relay_for`, and whatever changes its answer
  std::map<NodeId, Route> routes_;
  std::map<std::pair<NodeId, uint64_t>, OpenCall> open_;  // by peer and number
  std::map<NodeId, unsigned> direct_calls_;               // open now, without pings
  uint64_t last_call_ = 0;
  int64_t now_ms_ = 0;            // at the last tick
  int64_t searches_paid_ms_ = 0;  // when the searches so far will have been earned
};

}  // namespace prefixsort
