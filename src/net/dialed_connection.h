#pragma once

#include "net/connection.h"
#include "net/open_calls.h"
#include "net/path_probe.h"

namespace prefixsort {

// A connection that this end opened: it sends requests and matches replies to them.
class DialedConnection final : public Connection {
 public:
  // `charge` is that of the first call, which pays for the handshake.
  DialedConnection(NetworkContext& context, NodeId target, Charge charge);

  void call(std::string request, CallOptions options, Network::Callback done);
  // Starts to connect, after the first call was made.
  void dial();
  void watch(int64_t now_ms) override;
  using Connection::connected;
  // Whether calls have met with silence for long enough that another way is worth a try.
  bool in_doubt(int64_t now_ms);
  // When its last call ended. Nothing while a caller waits for a reply.
  std::optional<int64_t> idle_since_ms() const;

 private:
  std::shared_ptr<DialedConnection> self();
  void resolve(const HostAndPort& address);
  void connect(const Endpoint& endpoint);
  int64_t silent_ms(int64_t now_ms);
  int64_t usual_silence_ms();
  void note_connect(int64_t began_ms);
  void watch_path(int64_t now_ms);
  void expire(uint64_t call, int64_t timeout_ms);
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
  std::optional<Endpoint> endpoint_;
  int64_t trusted_ms_ = 0;  // when the path was last known to work, or of no concern
  std::shared_ptr<PathProbe> probe_;
};

}  // namespace prefixsort
