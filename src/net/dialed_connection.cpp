#include "net/dialed_connection.h"

#include "base/clock.h"
#include "base/log.h"

namespace prefixsort {
namespace {

constexpr int64_t kConnectLimitMs = 10'000;
constexpr int64_t kKeepaliveMs = 1000;  // the shortest that the kernel takes
constexpr int64_t kAnswerMs = 250;      // far above a round trip in a cluster

}  // namespace

DialedConnection::DialedConnection(NetworkContext& context, NodeId target, Charge charge)
    : Connection(context, Socket(*context.io), Role::kDialer,
                 std::make_unique<Handshake>(context.options, target, charge)) {}

std::shared_ptr<DialedConnection> DialedConnection::self() {
  return std::static_pointer_cast<DialedConnection>(shared_from_this());
}

void DialedConnection::call(std::string request, CallOptions options, Network::Callback done) {
  if (calls_.empty()) trusted_ms_ = steady_ms();
  ++awaited_;
  const uint64_t number = calls_.add(options.charge, [this, done = std::move(done)](Reply reply) {
    --awaited_;
    last_ended_ms_ = steady_ms();
    done(std::move(reply));
  });
  if (options.timeout_ms > 0) {
    calls_.set_timeout(number, *context().io, options.timeout_ms,
                       [self = self(), number, options] { self->expire(number, options.timeout_ms); });
  }
  send({.call = number, .charge = options.charge, .body = std::move(request)});
}

std::optional<int64_t> DialedConnection::idle_since_ms() const {
  return awaited_ == 0 ? std::optional(last_ended_ms_) : std::nullopt;
}

void DialedConnection::expire(uint64_t call, int64_t timeout_ms) {
  calls_.give_up(call, unreachable(fmt::format("no reply within {} ms", timeout_ms)));
  if (outbox().withdraw(call)) calls_.forget(call);
}

void DialedConnection::dial() {
  enlist(kConnectLimitMs);
  try {
    address_ = context().options.address_of(peer().node);
    const HostAndPort parts = split_address(address_);
    boost::system::error_code not_numeric;
    const auto host = boost::asio::ip::make_address(parts.host, not_numeric);
    if (not_numeric) return resolve(parts);
    connect({host, parts.port});
  } catch (const std::exception& error) {
    close(error.what());
  }
}

// Asio looks names up on a thread of its own.
void DialedConnection::resolve(const HostAndPort& address) {
  const auto resolver = std::make_shared<Resolver>(*context().io);
  resolver->async_resolve(
      address.host, std::to_string(address.port), Resolver::numeric_service,
      [self = self(), resolver](boost::system::error_code error, const Resolver::results_type& results) {
        if (error) self->close(error.message());
        if (!self->closed()) self->connect(choose_endpoint(results));
      });
}

void DialedConnection::connect(const Endpoint& endpoint) {
  try {
    open_socket(socket(), endpoint);
  } catch (const std::exception& error) {
    return close(error.what());
  }
  endpoint_ = endpoint;
  socket().async_connect(endpoint, [self = self(), began_ms = steady_ms()](boost::system::error_code error) {
    if (!error) self->note_connect(began_ms);
    const bool refused = error == boost::asio::error::connection_refused;
    if (error) self->close(error.message(), refused ? Outage::kNone : Outage::kSilence);
    if (!self->closed()) self->begin();
  });
}

void DialedConnection::note_connect(int64_t began_ms) {
  context().connect_ms += (static_cast<double>(steady_ms() - began_ms) - context().connect_ms) / 8;
}

void DialedConnection::watch(int64_t now_ms) {
  Connection::watch(now_ms);
  if (closed()) return;
  if (!calls_.empty() && endpoint_ && !probe_) watch_path(now_ms);
  if (connected() && probing_often_ == calls_.empty()) {
    probing_often_ = !calls_.empty();
    probe_path(socket(), probing_often_ ? kKeepaliveMs : kIdleProbeGapMs);
  }
  if (in_doubt(now_ms)) context().on_doubt(peer().node);
}

int64_t DialedConnection::silent_ms(int64_t now_ms) {
  return std::min(now_ms - trusted_ms_, connected() ? path_state(socket()).silent_ms : INT64_MAX);
}

int64_t DialedConnection::usual_silence_ms() {
  return (connected() ? kKeepaliveMs : 0) + kAnswerMs + static_cast<int64_t>(4 * context().connect_ms);
}

// Giving up a dial loses nothing. An open connection has replies on their way, so it takes more evidence.
bool DialedConnection::in_doubt(int64_t now_ms) {
  if (calls_.empty() || !endpoint_ || (connected() && !(probe_ && probe_->is_failing()))) return false;
  return silent_ms(now_ms) >= usual_silence_ms();
}

void DialedConnection::watch_path(int64_t now_ms) {
  const int64_t limit_ms = context().options.dead_path_ms;
  const int64_t quiet_ms = std::min(limit_ms * 3 / 8, connected() ? usual_silence_ms() : INT64_MAX);
  if (now_ms - trusted_ms_ < quiet_ms || silent_ms(now_ms) < quiet_ms) return;
  const int64_t round_trip_ms = connected() ? path_state(socket()).round_trip_ms : 0;
  const PathProbe::Pace pace{(kAnswerMs / 2) + round_trip_ms, limit_ms - quiet_ms + (4 * round_trip_ms)};
  probe_ = PathProbe::start(*context().io, *endpoint_, pace, [=, this](bool reachable) {
    const auto held = self();
    if (reachable) note_connect(now_ms);
    if (!reachable && silent_ms(steady_ms()) >= pace.limit_ms)
      close("nothing gets through to it", Outage::kSilence);
    trusted_ms_ = steady_ms();
    probe_.reset();
  });
}

Error DialedConnection::unreachable(const std::string& reason) const {
  const std::string place = address_.empty() ? "" : " at " + address_;
  return {Fault::kUnreachable, fmt::format("cannot reach node {}{}: {}", peer().node, place, reason)};
}

Charge DialedConnection::charge_of(const Frame& header) {
  const OpenCalls::Call* call = calls_.find(header.call);
  if (call == nullptr) fail(Fault::kCorrupt, "a reply belongs to no call");
  return call->charge;
}

void DialedConnection::on_frame(Frame frame) {
  calls_.finish(frame.call, peer(), frame.fault, std::move(frame.body));
}

void DialedConnection::on_closed(const std::string& reason, Outage outage, bool damaged) {
  probe_.reset();
  if (damaged) log("connection_damaged", "closed the connection to {}: {}", address_, reason);
  calls_.fail_all(unreachable(reason), outage);
}

void DialedConnection::on_sent(uint64_t call, uint64_t bytes) {
  if (OpenCalls::Call* open = calls_.find(call)) open->reply.request_wire_bytes += bytes;
}

void DialedConnection::on_received(uint64_t call, uint64_t bytes) {
  if (OpenCalls::Call* open = calls_.find(call)) open->reply.reply_wire_bytes += bytes;
}

}  // namespace prefixsort
