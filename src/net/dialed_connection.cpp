#include "net/dialed_connection.h"

#include "base/clock.h"
#include "base/log.h"
#include "net/accepted_connection.h"

namespace prefixsort {
namespace {

constexpr int64_t kConnectLimitMs = 10'000;
constexpr int64_t kAnswerMs = 250;  // far above a round trip in a cluster
constexpr int64_t kQuietMs = 2000;

}  // namespace

DialedConnection::DialedConnection(NetworkContext& context, NodeId target, Charge charge)
    : Connection(context, Socket(*context.io), Role::kDialer,
                 target == context.options.self.node
                     ? nullptr
                     : std::make_unique<Handshake>(context.options, target, charge)) {}

void DialedConnection::call(std::string request, CallOptions options, Network::Callback done) {
  const uint64_t number = next_number_++;
  calls_[number] = {options.charge, std::move(done), options.relay.has_value(), steady_ms()};
  ++awaited_;
  if (options.timeout_ms > 0) start_timer(number, options);
  Frame frame{.call = number,
              .charge = options.charge,
              .body = std::move(request),
              .is_control = options.lane != Lane::kMain};
  if (peer().node != context().options.self.node) return send(std::move(frame));
  serve_request(context(), peer(), std::move(frame), [weak = std::weak_ptr(self())](Frame reply) {
    if (const auto self = weak.lock()) self->on_frame(std::move(reply));
  });
}

// A client's link may be so thin that one long key outlasts any timeout, and asking again would only lengthen
// the queue. So its read waits on while long replies are arriving. One that stops midway closes the
// connection. They leave in the order in which they are ready, so one to a much later call shows that this
// call is not in the queue.
void DialedConnection::start_timer(uint64_t number, const CallOptions& options) {
  auto& timer = calls_.at(number).timer;
  timer = std::make_unique<boost::asio::steady_timer>(*context().io,
                                                      std::chrono::milliseconds(options.timeout_ms));
  timer->async_wait([self = self(), number, options](boost::system::error_code cancelled) {
    if (cancelled || !self->calls_.contains(number)) return;
    const bool is_read = self->context().options.self.node == kNoNode && options.lane == Lane::kMain;
    const bool may_be_queued =
        self->is_inside_frame() && steady_ms() - self->long_reply_.heard_ms < options.timeout_ms &&
        self->long_reply_.asked_ms - self->calls_.at(number).made_ms < options.timeout_ms;
    if (is_read && may_be_queued) return self->start_timer(number, options);
    self->give_up(number, fmt::format("no reply within {} ms", options.timeout_ms), Outage::kNone);
  });
}

void DialedConnection::end(Call& call) {
  call.timer.reset();
  const Network::Callback done = std::exchange(call.done, nullptr);
  if (!done) return;
  --awaited_;
  last_ended_ms_ = steady_ms();
  call.reply.round_trip_ms = round_trip_ms();
  try {
    done(std::move(call.reply));
  } catch (const std::exception& error) {
    log("callback_failed", "handling a reply failed: {}", error.what());
  }
}

void DialedConnection::end(Call& call, const std::string& reason, Outage outage) {
  const std::string place = address_.empty() ? "" : " at " + address_;
  call.reply.error.emplace(Fault::kUnreachable,
                           fmt::format("cannot reach node {}{}: {}", peer().node, place, reason));
  call.reply.outage = outage;
  call.reply.refused = was_refused();
  call.reply.has_ended_secret = has_ended_secret();
  end(call);
}

void DialedConnection::give_up(uint64_t number, const std::string& reason, Outage outage) {
  if (calls_.contains(number)) end(calls_.at(number), reason, outage);
  if (outbox().withdraw(number)) calls_.erase(number);
}

void DialedConnection::release_calls(int64_t now_ms) {
  if (!is_silent(now_ms) || (connected() && peer_is_heard(now_ms))) return;
  std::vector<uint64_t> numbers;
  for (const auto& [number, call] : calls_) {
    if (!call.stays || !established()) numbers.push_back(number);
  }
  for (const uint64_t number : numbers) give_up(number, "nothing gets through to it", Outage::kSilence);
}

void DialedConnection::dial() try {
  dialed_ms_ = steady_ms();
  enlist(kConnectLimitMs);
  address_ = context().options.address_of(peer().node);
  const auto [host, port] = split_address(address_);
  boost::system::error_code not_numeric;
  const auto number = boost::asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return connect({number, port});
  // Asio looks names up on a thread of its own.
  const auto resolver = std::make_shared<Resolver>(*context().io);
  resolver->async_resolve(
      host, std::to_string(port), Resolver::numeric_service,
      [self = self(), resolver](boost::system::error_code error, const Resolver::results_type& results) {
        if (error) self->close(error.message());
        if (!self->closed()) self->connect(choose_endpoint(results));
      });
} catch (const std::exception& error) {
  close(error.what());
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

void DialedConnection::watch(int64_t now_ms) {
  Connection::watch(now_ms);
  if (closed()) return;
  // Whatever still answers at the old one is no longer that node.
  if (context().options.address_of(peer().node) != address_) return close("it has a new address");
  if (connected() && probing_often_ == calls_.empty()) {
    probing_often_ = !calls_.empty();
    // All nodes may wait for one, and the leader waits for all. Neither gets over a hundred keepalives a
    // second.
    const size_t nodes = context().options.node_count ? context().options.node_count() : 0;
    probe_path(socket(), probing_often_ ? 1000 * static_cast<int64_t>(1 + (nodes / 100)) : kIdleProbeGapMs);
  }
  if (is_silent(now_ms)) context().on_silence(peer().node);
}

bool DialedConnection::is_quiet() const {
  return steady_ms() - std::max(dialed_ms_, last_ended_ms_) > kQuietMs;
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

Charge DialedConnection::charge_of(const Frame& header) {
  if (header.call == kPingCall) return {};
  const auto found = calls_.find(header.call);
  if (found == calls_.end()) fail(Fault::kCorrupt, "a reply belongs to no call");
  if (header.body.size() > kRecordBytes) long_reply_ = {found->second.made_ms, steady_ms()};
  return found->second.charge;
}

void DialedConnection::on_frame(Frame frame) {
  if (frame.call == kPingCall) return send(std::move(frame));
  auto entry = calls_.extract(frame.call);
  if (!entry) return;
  Reply& reply = entry.mapped().reply;
  reply.from = peer();
  if (frame.fault != 0) reply.error.emplace(static_cast<Fault>(frame.fault), std::exchange(frame.body, {}));
  reply.body = std::move(frame.body);
  end(entry.mapped());
}

// A kernel that has been quiet, and answers a request's first packet with a reset, has never seen the
// request.
void DialedConnection::on_closed(const std::string& reason, Outage outage) {
  const PathState path = outage == Outage::kBreak && established() ? path_state(socket()) : PathState();
  const int64_t heard_ms = steady_ms() - path.silent_ms;
  for (auto& [number, call] : std::exchange(calls_, {}))
    end(call, reason, path.resends == 0 && call.made_ms - heard_ms > kQuietMs ? Outage::kForgotten : outage);
}

Reply* DialedConnection::reply_to(uint64_t call) {
  const auto found = calls_.find(call);
  return found == calls_.end() ? nullptr : &found->second.reply;
}

}  // namespace prefixsort
