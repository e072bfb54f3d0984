#include "net/dialed_connection.h"

#include "base/clock.h"
#include "base/log.h"

namespace prefixsort {
namespace {

constexpr int64_t kConnectLimitMs = 10'000;
constexpr int64_t kAnswerMs = 250;  // far above a round trip in a cluster
constexpr int64_t kQuietMs = 2000;

}  // namespace

DialedConnection::DialedConnection(NetworkContext& context, NodeId target, Charge charge)
    : Connection(context, Socket(*context.io), Role::kDialer,
                 std::make_unique<Handshake>(context.options, target, charge)) {}

std::shared_ptr<DialedConnection> DialedConnection::self() {
  return std::static_pointer_cast<DialedConnection>(shared_from_this());
}

void DialedConnection::call(std::string request, CallOptions options, Network::Callback done) {
  ++awaited_;
  const uint64_t number = calls_.add(options.charge, [this, done = std::move(done)](Reply reply) {
    --awaited_;
    last_ended_ms_ = steady_ms();
    reply.round_trip_ms = round_trip_ms();
    done(std::move(reply));
  });
  if (options.timeout_ms > 0) {
    calls_.set_timeout(number, *context().io, options.timeout_ms, [self = self(), number, options] {
      self->give_up(number, self->unreachable(fmt::format("no reply within {} ms", options.timeout_ms)),
                    Outage::kNone);
    });
  }
  calls_.find(number)->stays = options.relay.has_value();
  send({.call = number, .charge = options.charge, .body = std::move(request)});
}

std::optional<int64_t> DialedConnection::idle_since_ms() const {
  return awaited_ == 0 ? std::optional(last_ended_ms_) : std::nullopt;
}

void DialedConnection::give_up(uint64_t call, const Error& error, Outage outage) {
  calls_.give_up(call, error, outage);
  if (outbox().withdraw(call)) calls_.forget(call);
}

void DialedConnection::release_calls() {
  if (connected() && peer_is_heard(steady_ms())) return;
  for (const uint64_t number : calls_.numbers()) {
    const OpenCalls::Call* call = calls_.find(number);
    if (call != nullptr && !(call->stays && established()))
      give_up(number, unreachable("nothing gets through to it"), Outage::kSilence);
  }
}

void DialedConnection::dial() {
  dialed_ms_ = steady_ms();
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
  socket().async_connect(endpoint, [self = self(), began_ms = steady_ms()](boost::system::error_code error) {
    double& usual_ms = self->context().connect_ms;
    if (!error) usual_ms += (static_cast<double>(steady_ms() - began_ms) - usual_ms) / 8;
    const bool refused = error == boost::asio::error::connection_refused;
    if (error) self->close(error.message(), refused ? Outage::kNone : Outage::kSilence);
    if (!self->closed()) self->begin();
  });
}

// All nodes may wait for one, and the leader waits for all. Neither gets over a hundred keepalives a second.
int64_t DialedConnection::keepalive_ms() {
  const auto& node_count = context().options.node_count;
  return 1000 * (1 + static_cast<int64_t>(node_count ? node_count() / 100 : 0));
}

void DialedConnection::watch(int64_t now_ms) {
  Connection::watch(now_ms);
  if (closed()) return;
  if (connected() && probing_often_ == calls_.empty()) {
    probing_often_ = !calls_.empty();
    probe_path(socket(), probing_often_ ? keepalive_ms() : kIdleProbeGapMs);
  }
  if (is_silent(now_ms)) context().on_silence(peer().node);
}

bool DialedConnection::heard_since(int64_t since_ms) {
  return connected() && steady_ms() - path_state(socket()).silent_ms > since_ms;
}

bool DialedConnection::peer_is_heard(int64_t now_ms) {
  return now_ms - context().heard_ms[peer().node] < kQuietMs + static_cast<int64_t>(4 * context().connect_ms);
}

// A crowded link loses a packet or two of one connection all the time. Four in a row, and it loses most.
bool DialedConnection::is_silent(int64_t now_ms) {
  if (!connected())
    return now_ms - dialed_ms_ > kAnswerMs + static_cast<int64_t>(4 * context().connect_ms) &&
           !peer_is_heard(now_ms);
  if (calls_.empty()) return false;
  const PathState path = path_state(socket());
  return path.resends >= 4 || (std::max(path.resends, path.keepalives) >= 3 && !peer_is_heard(now_ms));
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
