#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>
#include <unordered_set>

#include "net/event_loop.h"
#include "net/handshake.h"
#include "net/network.h"
#include "net/outbox.h"
#include "net/socket.h"
#include "net/throttle.h"
#include "net/write_log.h"

namespace prefixsort {

class Connection;

// What the connections of one Network share. But for `io` and the counts, it is the network thread's.
struct NetworkContext {
  NetworkOptions options;
  // Shared with unanswered requests, which may outlive the Network.
  std::shared_ptr<EventLoop> io = std::make_shared<EventLoop>();
  Meter meter;
  RecentHellos hellos;
  Throttles throttles{*io};
  Network::Handler handler;
  std::unordered_set<std::shared_ptr<Connection>> connections;
  std::vector<std::weak_ptr<Connection>> busy;  // those that the next tick must watch
  // How long new connections have taken of late. Some networks hold up the first packets to a peer.
  double connect_ms = 0;
  std::unordered_map<NodeId, int64_t> heard_ms;  // when each node last sent anything, on any connection
  bool stopping = false;
  std::function<void(NodeId)> on_silence;  // at each tick while a connection to the peer is silent
  std::atomic<uint64_t> connection_count = 0;
  std::atomic<uint64_t> messages_sent = 0;
  std::atomic<uint64_t> breaks = 0;
};

// One socket: shakes hands, then moves frames both ways, and meters every byte. This is the one place
// where bytes meet another node. It runs on the network's thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  virtual ~Connection() = default;

  void send(Frame frame);
  void close(const std::string& reason, Outage outage = Outage::kNone);
  bool closed() const { return closed_; }
  bool connected() const { return begun_; }
  // Closes the connection unless it was made with one of these.
  void require_secret(const std::vector<std::string>& valid);
  // See unsent_bytes.h.
  void add_unsent(uint64_t job, bool with_copies, Traffic& unsent);
  // Whether the kernel holds bytes of the job that it has not sent, and the peer's does not answer, or takes
  // no more of an exchange that is over.
  bool has_stuck_bytes(uint64_t job, bool is_over);
  // Closes the connection if it is stuck. Called a few times a second while it is busy.
  virtual void watch(int64_t now_ms);
  // For a connection that has been taken off the context's `busy`. It returns there unless it is idle.
  void rest();

 protected:
  // The handshake's bytes are reported as those of this call, the first on a connection.
  static constexpr uint64_t kOpeningCall = 0;

  // With no handshake it leads to this node itself, and never uses its socket.
  Connection(NetworkContext& context, Socket socket, Role role, std::unique_ptr<Handshake> handshake);

  // Lists the connection in the context until it closes.
  void enlist(int64_t connect_limit_ms);
  // Starts the handshake, once the socket is connected.
  void begin();

  virtual bool is_idle() const { return established() && !inside_frame_ && wake_bytes_ == 1; }
  // Who pays for a frame whose header has arrived. Throws if nobody does.
  virtual Charge charge_of(const Frame& header) = 0;
  virtual void on_frame(Frame frame) = 0;
  virtual void on_closed(const std::string& /*reason*/, Outage /*outage*/) {}
  virtual Reply* reply_to(uint64_t /*call*/) { return nullptr; }  // which is told what the call has cost

  NetworkContext& context() { return context_; }
  Socket& socket() { return socket_; }
  Outbox& outbox() { return outbox_; }
  Peer peer() const { return handshake_ ? handshake_->peer() : peer_; }
  int64_t round_trip_ms() const { return round_trip_ms_; }
  const std::string& secret() const { return secret_; }
  bool was_refused() const { return was_refused_; }
  bool has_ended_secret() const { return has_ended_secret_; }
  bool established() const { return !handshake_; }
  bool is_inside_frame() const { return inside_frame_; }
  bool serves_client() const { return client_host_.has_value(); }

 private:
  void guarded(void (Connection::*step)());
  void note_busy();
  void await_input();
  void read();
  void shake_hands(std::string_view& input);
  void take_frames(std::string_view input);
  void count_received(uint64_t call, Charge charge, uint64_t bytes);
  void schedule_write();
  void write();
  size_t write_once(std::string_view bytes);
  bool metered() const;
  Throttle& throttle() { return context_.throttles.of(client_host_); }

  NetworkContext& context_;
  Socket socket_;
  Role role_;
  bool closed_ = false;
  bool begun_ = false;
  bool is_listed_busy_ = false;
  bool was_refused_ = false;
  bool has_ended_secret_ = false;
  bool write_scheduled_ = false;
  bool is_control_ = false;
  bool is_urgent_ = false;  // some of its unsent bytes go before keys
  bool inside_frame_ = false;
  int64_t deadline_ms_ = 0;    // for the connect, the handshake, or more of the frame being read
  int64_t round_trip_ms_ = 0;  // of the connect
  size_t wake_bytes_ = 1;
  Peer peer_;
  Throttles::ClientHost client_host_;
  std::string secret_;            // that the handshake proved
  Charge frame_charge_;           // upkeep, until a header has said whose bytes are arriving
  uint64_t uncounted_bytes_ = 0;  // read, but not yet known to belong to a frame
  std::unique_ptr<Handshake> handshake_;
  RecordLayer records_{{}, {}};
  FrameParser parser_{role_};
  Outbox outbox_{role_};
  WriteLog written_;
};

}  // namespace prefixsort
