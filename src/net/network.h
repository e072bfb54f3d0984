#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "net/meter.h"

namespace prefixsort {

constexpr size_t kMaxMessageBytes = size_t{64} << 20;

struct NetworkOptions {
  Peer self;           // a client has kNoNode; its traffic is never metered
  std::string listen;  // host:port, or empty for a client
  // The cluster's tokens, which prove membership and key TLS. A dialer shows the first; a listener takes any.
  // It closes the connections of one that is no longer among them.
  std::function<std::vector<std::string>()> secrets;
  bool tls = false;
  std::function<std::string(NodeId)> address_of;  // host:port; may throw
  // Beyond this many connections in a lane, a call to a new peer closes the one that has been idle longest.
  // If all are busy it waits, and its timeout starts once it is sent.
  size_t max_dialed_per_lane = SIZE_MAX;
  std::function<size_t()> node_count;  // if set, calls go round dead links through those nodes
  // Whether to pass on, under this node's own token, a call that came under this one.
  std::function<bool(const std::string&)> may_relay = [](const std::string&) { return true; };
  // While it is true, a client that has yet to get a reply is given up after seconds of silence.
  std::function<bool()> lacks_reply_room = [] { return false; };
  // A listener refuses these too, but proves that it has had them.
  std::function<std::vector<std::string>()> ended_secrets = [] { return std::vector<std::string>(); };
};

// Heartbeats, commands and questions to the leader have a connection of their own, so that they never queue
// or break with keys.
enum class Lane : uint8_t { kMain, kControl };

// How a connection failed, if a new one may well get through. A peer that refuses it is gone.
enum class Outage : uint8_t {
  kNone,
  kSilence,    // nothing came
  kBreak,      // damaged bytes came, or the peer closed it
  kForgotten,  // the peer no longer knew it, as after a power cut, so the request has not arrived
};

struct Reply {
  std::optional<Error> error;  // kUnreachable if the connection failed, or else the handler's own
  std::string body;
  Peer from;
  uint64_t request_wire_bytes = 0;  // what the request and the reply cost on the socket
  uint64_t reply_wire_bytes = 0;
  int64_t round_trip_ms = 0;  // of its connection, when that was made
  Outage outage = Outage::kNone;
  bool refused = false;           // the peer runs, but has other secrets, settings or another release
  bool has_ended_secret = false;  // it has refused, and proved that the secret shown has ended
  bool rerouted = false;          // it failed, but the next call takes another way
  bool relayed = false;           // so it cost as much again on a second hop
  std::shared_ptr<const void> kept_until_sent;  // see Incoming
};

// A request being served. Answer once, from any thread and at any later time; dropping the last
// reference without an answer sends an error.
class Incoming {
 public:
  virtual ~Incoming() = default;
  virtual void answer(std::string body) = 0;
  virtual void refuse(const Error& error) = 0;
  void pass_on(Reply reply) { reply.error ? refuse(*reply.error) : answer(std::move(reply.body)); }

  Peer from;
  Charge charge;
  std::string body;
  std::string secret;  // that its connection was made with; none in a call to the node itself
  std::weak_ptr<const void> connection;         // expires when it closes; none in a call to the node itself
  std::shared_ptr<const void> kept_until_sent;  // set it before `answer`
};

// A request whose one answer goes to `respond`, on the thread that gives it.
std::shared_ptr<Incoming> make_incoming(Peer from, Charge charge, std::weak_ptr<const void> connection,
                                        std::function<void(Reply)> respond);

struct CallOptions {
  Charge charge;
  int64_t timeout_ms = 0;  // 0 waits for as long as the connection lives
  Lane lane = Lane::kMain;
  // For a caller that must know the cost; by default `relay_for` its peer. Such a call stays open if its link
  // falls silent after the request has left.
  std::optional<NodeId> relay;
};

// For a wait before another try, so that nodes which failed together do not try together.
int64_t jittered(int64_t wait_ms);

// Requests and replies between nodes, many at a time over one connection a peer and lane, on one
// thread. Small messages overtake large ones, so order is not kept. No request that may have arrived is sent
// again here. A call to the node itself uses no socket and is not metered.
class Network {
 public:
  // Handlers and callbacks run on the network's thread, never inside `call`, and must not block.
  using Handler = std::function<void(std::shared_ptr<Incoming>)>;
  using Callback = std::function<void(Reply)>;

  explicit Network(NetworkOptions options);
  ~Network();  // fails the calls that are still open, then joins the thread

  // Starts to accept. Throws if the address is taken.
  void serve(Handler handler);
  // Thread-safe. `done` is called exactly once.
  void call(NodeId peer, std::string request, CallOptions options, Callback done);
  // Waits for the reply, and throws its error.
  Reply call(NodeId peer, std::string request, CallOptions options);
  // Opens the main connection to the peer ahead of any call, unless there is one. Thread-safe.
  void dial(NodeId peer, Charge charge);
  // Closes this node's connections to the peer, failing their calls.
  void disconnect(NodeId peer);
  // Closes the cut connections that hold unsent bytes of the job. Those may never leave, and must be off the
  // meter before they are reported. Only for a handler, which runs on the network's thread.
  void drop_stuck_bytes(uint64_t job);
  // A node through which to call the peer while the link to it is dead, or kNoNode. Thread-safe.
  NodeId relay_for(NodeId peer) const;
  // For how long calls in the control lane have had no way to the peer's kernel, direct or relayed.
  // Thread-safe.
  int64_t unreached_ms(NodeId peer) const;

  // The port that `serve` listens on, for when `listen` asked for port 0.
  uint16_t port() const;

  Meter& meter();
  struct Statistics {
    uint64_t connections = 0;  // open now, either way
    uint64_t messages_sent = 0;
    uint64_t breaks = 0;  // of connections between nodes
  };
  Statistics statistics() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
