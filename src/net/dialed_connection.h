#pragma once

#include "net/connection.h"
#include "net/open_calls.h"

namespace prefixsort {

// A connection that this end opened: it sends requests and matches replies to them. However late those are,
// it stays until TCP gives it up.
class DialedConnection final : public Connection {
 public:
  // `charge` is that of the first call, which pays for the handshake.
  DialedConnection(NetworkContext& context, NodeId target, Charge charge);

  void call(std::string request, CallOptions options, Network::Callback done);
  // Starts to connect, after the first call was made.
  void dial();
  void watch(int64_t now_ms) override;
  using Connection::connected;
  // Whether the peer's kernel has left so much unanswered that another way is worth a try. A process that is
  // paused or slow is not silent, since its kernel still answers.
  bool is_silent(int64_t now_ms);
  bool heard_since(int64_t since_ms);
  // Fails the calls that can take another way. A request that has left stays if its caller chose the way, or
  // if other connections show that the link is only crowded.
  void release_calls();
  // When its last call ended. Nothing while a caller waits for a reply.
  std::optional<int64_t> idle_since_ms() const;

 private:
  std::shared_ptr<DialedConnection> self();
  void resolve(const HostAndPort& address);
  void connect(const Endpoint& endpoint);
  void give_up(uint64_t call, const Error& error, Outage outage);
  int64_t keepalive_ms();
  bool peer_is_heard(int64_t now_ms);
  Error unreachable(const std::string& reason) const;

  Charge charge_of(const Frame& header) override;
  void on_frame(Frame frame) override;
  void on_closed(const std::string& reason, Outage outage, bool damaged) override;
  void on_sent(uint64_t call, uint64_t bytes) override;
  void on_received(uint64_t call, uint64_t bytes) override;

  std::string address_;
  OpenCalls calls_;
  size_t awaited_ = 0;  // calls that have neither ended nor timed out
  int64_t last_ended_ms_ = 0;
  bool probing_often_ = false;
  int64_t dialed_ms_ = 0;
};

}  // namespace prefixsort
