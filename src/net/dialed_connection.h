#pragma once

#include <map>

#include "net/connection.h"

namespace prefixsort {

// A connection that this end opened: it sends requests and matches replies to them. However late those are,
// it stays until TCP gives it up. One to the node itself hands its requests straight to the handler.
class DialedConnection final : public Connection {
 public:
  // `charge` is that of the first call, which pays for the handshake.
  DialedConnection(NetworkContext& context, NodeId target, Charge charge);

  void call(std::string request, CallOptions options, Network::Callback done);
  // Starts to connect, after the first call was made.
  void dial();
  void watch(int64_t now_ms) override;
  // No reply has come for a while, so the peer may have forgotten this connection unnoticed.
  bool is_quiet() const;
  // Whether the peer's kernel has left so much unanswered that another way is worth a try. A process that is
  // paused or slow is not silent, since its kernel still answers.
  bool is_silent(int64_t now_ms);
  bool heard_since(int64_t since_ms);
  // If it is silent, fails the calls that can take another way. A request that has left stays if its caller
  // chose the way, or if other connections show that the link is only crowded.
  void release_calls(int64_t now_ms);
  // When its last call ended. Nothing while a caller waits for a reply.
  std::optional<int64_t> idle_since_ms() const {
    return awaited_ == 0 ? std::optional(last_ended_ms_) : std::nullopt;
  }

 private:
  struct Call {
    Charge charge;
    Network::Callback done;  // empty once it has run; the late reply must still be charged
    bool stays = false;      // when its link falls silent
    int64_t made_ms = 0;
    Reply reply;
    std::unique_ptr<boost::asio::steady_timer> timer;
  };

  auto self() { return std::static_pointer_cast<DialedConnection>(shared_from_this()); }
  bool is_idle() const override { return Connection::is_idle() && calls_.empty() && !probing_often_; }
  void connect(const Endpoint& endpoint);
  void start_timer(uint64_t number, const CallOptions& options);
  void end(Call& call);
  void end(Call& call, const std::string& reason, Outage outage);
  void give_up(uint64_t number, const std::string& reason, Outage outage);
  bool peer_is_heard(int64_t now_ms);

  Charge charge_of(const Frame& header) override;
  void on_frame(Frame frame) override;
  void on_closed(const std::string& reason, Outage outage) override;
  Reply* reply_to(uint64_t call) override;

  std::string address_;
  std::map<uint64_t, Call> calls_;  // by number
  uint64_t next_number_ = kOpeningCall;
  size_t awaited_ = 0;  // calls that have neither ended nor timed out
  int64_t last_ended_ms_ = 0;
  struct {
    int64_t asked_ms = 0;
    int64_t heard_ms = 0;
  } long_reply_;  // the latest of more than one record, whole or not
  bool probing_often_ = false;
  int64_t dialed_ms_ = 0;
};

}  // namespace prefixsort
