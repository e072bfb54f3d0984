#include "net/accepted_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <climits>

#include "net/keep_probing.h"

namespace prefixsort {
namespace {

constexpr int kShortLimitMs = 5'000;
constexpr int64_t kProbeGapMs = 1'000;
constexpr int64_t kWatchedProbeGapMs = 12'000;

class ServedRequest final : public Incoming {
 public:
  explicit ServedRequest(Network::Callback respond) : respond_(std::move(respond)) {}
  ~ServedRequest() override {
    if (!answered_) refuse({Fault::kFailed, "the node dropped the request unanswered"});
  }

  void answer(std::string text) override {
    if (text.size() > kMaxMessageBytes) return refuse(oversized(text.size()));
    if (!answered_.exchange(true))
      respond_({.body = std::move(text), .kept_until_sent = std::move(kept_until_sent)});
  }
  void refuse(const Error& error) override {
    if (!answered_.exchange(true)) respond_({.error = error});
  }

 private:
  Network::Callback respond_;
  std::atomic<bool> answered_ = false;
};

class AcceptedConnection final : public Connection {
 public:
  AcceptedConnection(NetworkContext& context, Socket socket)
      : Connection(context, std::move(socket), Role::kListener,
                   std::make_unique<Handshake>(context.options, context.hellos)) {}

  void start() {
    enlist(0);
    begin();
  }

  // Clients that have lost their link hold room, or wait for it and would hold it next. All of them are found
  // at once, since those that wait are probed.
  void watch(int64_t now_ms) override {
    Connection::watch(now_ms);
    if (closed() || !serves_client()) return;
    const bool is_owed = unanswered_ > 0 || outbox().has_unsent_bytes();
    const bool is_hurried = is_owed && context().options.lacks_reply_room();
    if (is_hurried && has_missed_ping(now_ms)) return close("it answers no ping", Outage::kSilence);
    if (!is_hurried) pinged_ms_.reset();
    if (std::exchange(is_hurried_, is_hurried) != is_hurried) tune();
  }

  void keep_probing(int limit_ms) {
    if (closed() || limit_ms <= silence_limit_ms_) return;
    silence_limit_ms_ = limit_ms;
    probe_gap_ms_ = kWatchedProbeGapMs;
    tune();
  }

 private:
  void tune() {
    limit_silence(socket(), is_hurried_ ? kShortLimitMs : silence_limit_ms_);
    probe_path(socket(), is_hurried_ ? kProbeGapMs : probe_gap_ms_);
  }

  bool is_idle() const override { return Connection::is_idle() && !serves_client(); }
  Charge charge_of(const Frame& header) override { return header.charge; }

  // The kernel of a paused client answers probes. A ping is never sent behind other bytes, which may be slow.
  bool has_missed_ping(int64_t now_ms) {
    if (is_inside_frame()) pinged_ms_.reset();
    if (pinged_ms_) return now_ms - *pinged_ms_ > kShortLimitMs;
    int unsent_bytes = 0;
    ::ioctl(socket().native_handle(), SIOCOUTQ, &unsent_bytes);
    if (now_ms < next_ping_ms_ || unsent_bytes > 0 || outbox().has_unsent_bytes()) return false;
    pinged_ms_ = now_ms;
    next_ping_ms_ = now_ms + kProbeGapMs;
    send({.call = kPingCall});
    return false;
  }

  void on_frame(Frame frame) override {
    pinged_ms_.reset();
    if (frame.call == kPingCall) return;
    ++unanswered_;
    serve_request(
        context(), peer(), std::move(frame),
        [this, weak = weak_from_this()](Frame reply) {
          const auto self = weak.lock();
          if (!self) return;
          --unanswered_;
          send(std::move(reply));
        },
        weak_from_this(), secret());
  }

  size_t unanswered_ = 0;
  bool is_hurried_ = false;
  int silence_limit_ms_ = kSilenceLimitMs;  // both unless it is hurried
  int64_t probe_gap_ms_ = kIdleProbeGapMs;
  std::optional<int64_t> pinged_ms_;  // until anything comes
  int64_t next_ping_ms_ = 0;
};

}  // namespace

void serve_connection(NetworkContext& context, Socket socket) {
  std::make_shared<AcceptedConnection>(context, std::move(socket))->start();
}

void keep_probing(const Incoming& call, uint64_t limit_ms) {
  const auto held = std::static_pointer_cast<const Connection>(call.connection.lock());
  if (const auto accepted =
          std::dynamic_pointer_cast<AcceptedConnection>(std::const_pointer_cast<Connection>(held)))
    accepted->keep_probing(static_cast<int>(std::min<uint64_t>(limit_ms, INT_MAX)));
}

std::shared_ptr<Incoming> make_incoming(Peer from, Charge charge, std::weak_ptr<const void> connection,
                                        Network::Callback respond) {
  const auto incoming = std::make_shared<ServedRequest>(std::move(respond));
  incoming->from = from;
  incoming->charge = charge;
  incoming->connection = std::move(connection);
  return incoming;
}

void serve_request(NetworkContext& context, Peer from, Frame request, std::function<void(Frame)> deliver,
                   std::weak_ptr<const void> connection, std::string secret) {
  auto respond = [io = context.io, deliver = std::move(deliver), call = request.call,
                  charge = request.charge](Reply reply) {
    Frame frame = reply.error
                      ? Frame{call, charge, static_cast<uint8_t>(reply.error->fault()), reply.error->what()}
                      : Frame{call, charge, 0, std::move(reply.body), std::move(reply.kept_until_sent)};
    // Once the Network is gone nothing runs this, and it is freed with `io`.
    io->submit([deliver, frame = std::move(frame)]() mutable { deliver(std::move(frame)); });
  };
  const auto incoming = make_incoming(from, request.charge, std::move(connection), std::move(respond));
  incoming->body = std::move(request.body);
  incoming->secret = std::move(secret);
  try {
    if (!context.handler) fail(Fault::kUnreachable, "the node is not serving yet");
    context.handler(incoming);
  } catch (const std::exception& error) {
    incoming->refuse({fault_of(error), error.what()});
  }
}

}  // namespace prefixsort
