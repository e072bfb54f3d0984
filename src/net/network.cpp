#include "net/network.h"

#include <deque>
#include <future>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "net/accepted_connection.h"
#include "net/dialed_connection.h"
#include "net/relays.h"
#include "net/spare_lane.h"
#include "net/unsent_bytes.h"

namespace prefixsort {
namespace {

constexpr auto kTick = std::chrono::milliseconds(200);
constexpr const char* kShuttingDown = "this process is shutting down";
constexpr int64_t kOverdueMs = 700;  // for an answer in the spare lane

thread_local NetworkContext* context_of_thread = nullptr;

void close_stuck(const NetworkContext& context, uint64_t job, bool is_over) {
  for (const auto& connection : std::vector(context.connections.begin(), context.connections.end())) {
    if (connection->has_stuck_bytes(job, is_over)) connection->close("its link is cut", Outage::kSilence);
  }
}

}  // namespace

int64_t jittered(int64_t wait_ms) {
  thread_local std::minstd_rand random(std::random_device{}());
  return wait_ms + std::uniform_int_distribution<int64_t>(0, wait_ms / 2)(random);
}

// Its functions run on the network's thread.
struct Network::State {
  explicit State(NetworkOptions options) : context{std::move(options)} {
    context.on_silence = std::bind_front(&Relays::note_silence, &relays);
  }

  void post(std::function<void()> task) const { context.io->submit(std::move(task)); }

  struct Call {
    NodeId peer;
    std::string request;
    CallOptions options;
    Callback done;
  };

  struct Spare {
    std::optional<int64_t> usual_since_ms;  // calls have gone unanswered in the control lane
    std::optional<int64_t> own_since_ms;    // and on the spare connection
    bool has_answered = false;              // that connection
  };

  void call(NodeId peer, std::string request, CallOptions options, Callback done);
  void call_with_spare(NodeId peer, std::string request, CallOptions options, Callback done);
  void renew_spare(NodeId peer, int64_t now_ms);
  std::shared_ptr<DialedConnection> connection_to(NodeId peer, Lane lane);
  std::vector<std::shared_ptr<DialedConnection>> connections_to(NodeId peer);
  bool make_room(Lane lane);
  void dial(NodeId peer, Charge charge);
  void send(Call call);
  void send_waiting(Lane lane);
  bool is_connected(NodeId peer, Lane lane);
  bool silent_since(NodeId peer, int64_t since_ms);
  void release_calls(NodeId peer);
  bool works_again(NodeId peer, int64_t since_ms);
  void note_unreached();
  void note_reached(NodeId peer);
  void accept();
  void watch_connections(int64_t now_ms);
  void tick();
  void stop();

  NetworkContext context;
  Socket listener{*context.io};
  boost::asio::steady_timer ticker{*context.io};
  std::map<Lane, std::map<NodeId, std::shared_ptr<DialedConnection>>> dialed;  // the latest, perhaps closed
  std::map<Lane, std::deque<Call>> waiting;  // for room for their connections
  std::map<NodeId, Spare> spares;
  const std::shared_ptr<DialedConnection> to_self =
      std::make_shared<DialedConnection>(context, context.options.self.node, Charge());
  Relays relays{context.options,
                context.meter,
                {std::bind_front(&State::call, this), std::bind_front(&State::is_connected, this),
                 std::bind_front(&State::silent_since, this), std::bind_front(&State::release_calls, this),
                 std::bind_front(&State::works_again, this)}};
  std::mutex unreached_mutex;
  std::map<NodeId, int64_t> unreached_ms;
  std::atomic<uint16_t> port = 0;
  bool accept_paused = false;
  int64_t next_sweep_ms = 0;
  std::vector<std::string> swept_secrets;
  std::thread thread;
};

void Network::State::call(NodeId peer, std::string request, CallOptions options, Callback done) {
  if (context.stopping) return done({.error = Error(Fault::kUnreachable, kShuttingDown)});
  if (request.size() > kMaxMessageBytes) return done({.error = oversized(request.size())});
  if (peer == context.options.self.node) return to_self->call(std::move(request), options, std::move(done));
  Call call{peer, std::move(request), options, std::move(done)};
  if (connection_to(peer, options.lane)) return send(std::move(call));
  waiting[options.lane].push_back(std::move(call));
  send_waiting(options.lane);
}

void Network::State::call_with_spare(NodeId peer, std::string request, CallOptions options, Callback done) {
  const int64_t now_ms = steady_ms();
  const auto first = [waiter = std::make_shared<Callback>(std::move(done))](Reply reply) {
    if (*waiter) std::exchange(*waiter, nullptr)(std::move(reply));
  };
  Spare& spare = spares[peer];
  spare.usual_since_ms = spare.usual_since_ms.value_or(now_ms);
  if (now_ms - *spare.usual_since_ms > kOverdueMs) {
    renew_spare(peer, now_ms);
    call(peer, request, options, [&spare, first](Reply reply) {
      if (reply.error) return;
      spare.own_since_ms.reset();
      spare.has_answered = true;
      first(std::move(reply));
    });
  }
  options.lane = Lane::kControl;
  relays.call(peer, std::move(request), options, [&spare, first](Reply reply) {
    if (!reply.error) spare.usual_since_ms.reset();
    first(std::move(reply));
  });
}

// A paused peer is left its handshake, or new connections would pile up there.
void Network::State::renew_spare(NodeId peer, int64_t now_ms) {
  Spare& spare = spares[peer];
  const auto connection = connection_to(peer, kSpareLane);
  if (connection && now_ms - spare.own_since_ms.value_or(now_ms) > kOverdueMs &&
      (spare.has_answered || !connection->connected() || connection->is_silent(now_ms)))
    connection->close("its answers are overdue");
  if (!connection || connection->closed()) {
    spare.own_since_ms.reset();
    spare.has_answered = false;
  }
  spare.own_since_ms = spare.own_since_ms.value_or(now_ms);
}

std::shared_ptr<DialedConnection> Network::State::connection_to(NodeId peer, Lane lane) {
  const auto found = dialed[lane].find(peer);
  return found == dialed[lane].end() || found->second->closed() ? nullptr : found->second;
}

std::vector<std::shared_ptr<DialedConnection>> Network::State::connections_to(NodeId peer) {
  std::vector found = {connection_to(peer, Lane::kMain), connection_to(peer, Lane::kControl)};
  std::erase(found, nullptr);
  return found;
}

bool Network::State::make_room(Lane lane) {
  auto& peers = dialed[lane];
  if (peers.size() < context.options.max_dialed_per_lane) return true;
  const auto idlest = std::ranges::min_element(peers, {}, [](const auto& peer) {
    return peer.second->closed() ? INT64_MIN : peer.second->idle_since_ms().value_or(INT64_MAX);
  });
  if (!idlest->second->closed() && !idlest->second->idle_since_ms()) return false;
  peers.extract(idlest).mapped()->close("it was idle");
  return true;
}

void Network::State::send_waiting(Lane lane) {
  std::deque<Call>& calls = waiting[lane];
  while (!calls.empty() && (connection_to(calls.front().peer, lane) || make_room(lane))) {
    Call call = std::move(calls.front());
    calls.pop_front();
    send(std::move(call));
  }
}

void Network::State::dial(NodeId peer, Charge charge) {
  if (context.stopping || connection_to(peer, Lane::kMain)) return;
  (dialed[Lane::kMain][peer] = std::make_shared<DialedConnection>(context, peer, charge))->dial();
}

void Network::State::send(Call call) {
  const CallOptions options = call.options;
  auto connection = connection_to(call.peer, options.lane);
  const bool fresh = !connection;
  if (fresh)
    connection = dialed[options.lane][call.peer] =
        std::make_shared<DialedConnection>(context, call.peer, options.charge);
  // Those who pay for each try from the byte bound make their own.
  const bool repeats = !fresh && connection->is_quiet() && !options.relay &&
                       (options.lane == Lane::kMain || options.charge.counter != Counter::kSort);
  std::string request = repeats ? call.request : std::move(call.request);
  connection->call(std::move(request), options, [this, repeats, call = std::move(call)](Reply reply) mutable {
    if (!waiting[call.options.lane].empty()) post([this, lane = call.options.lane] { send_waiting(lane); });
    if (call.options.lane == Lane::kControl && reply.from.node != kNoNode) note_reached(call.peer);
    if (!repeats || reply.outage != Outage::kForgotten) return call.done(std::move(reply));
    call.options.charge.repeated = true;
    this->call(call.peer, std::move(call.request), call.options, std::move(call.done));
  });
  if (fresh) connection->dial();
}

bool Network::State::is_connected(NodeId peer, Lane lane) {
  const auto connection = connection_to(peer, lane);
  return peer == context.options.self.node || (connection && connection->connected());
}

bool Network::State::silent_since(NodeId peer, int64_t since_ms) {
  return std::ranges::any_of(connections_to(peer), [&](const auto& connection) {
    return connection->is_silent(steady_ms()) && !connection->heard_since(since_ms);
  });
}

void Network::State::release_calls(NodeId peer) {
  for (const auto& connection : connections_to(peer)) connection->release_calls(steady_ms());
}

// TCP goes on trying the pair's own connection, so nothing more is sent to find out. One that it has given up
// is replaced.
bool Network::State::works_again(NodeId peer, int64_t since_ms) {
  if (silent_since(peer, INT64_MAX)) return false;
  const auto control = connection_to(peer, Lane::kControl);
  if (control && control->heard_since(since_ms)) return true;
  dial(peer, {});
  return is_connected(peer, Lane::kMain);
}

// It adds up over connections, until one gets through. Packets from the peer prove nothing: it may only be
// resending what it never saw acknowledged.
void Network::State::note_unreached() {
  // As long as an open connection takes to be found silent.
  constexpr int64_t kDialMs = 3000;
  const int64_t now_ms = steady_ms();
  for (const auto& [peer, connection] : dialed[Lane::kControl]) {
    const bool is_trying = !connection->closed() && !connection->idle_since_ms();
    if (relays.relay_for(peer) != kNoNode ||
        (is_trying && connection->connected() && !connection->is_silent(now_ms))) {
      note_reached(peer);
    } else if (is_trying) {
      const std::lock_guard lock(unreached_mutex);
      unreached_ms.try_emplace(peer, connection->connected() ? 0 : -kDialMs).first->second += kTick.count();
    }
  }
}

void Network::State::note_reached(NodeId peer) {
  const std::lock_guard lock(unreached_mutex);
  unreached_ms.erase(peer);
}

// One at a time, so that a flood of connections gives way to those that are open.
void Network::State::accept() try {
  if (context.stopping) return;
  const auto resume = [this](auto...) { accept(); };
  std::optional<Socket> socket = accept_from(listener);
  if (!socket) return listener.async_wait(Socket::wait_read, resume);
  serve_connection(context, std::move(*socket));
  boost::asio::post(*context.io, resume);
} catch (const std::exception& error) {
  log("accept_failed", "{}; raise the limit on open files if this goes on", error.what());
  accept_paused = true;
}

// A node has thousands, and to visit an idle one costs several cache misses. So those are swept only to find
// an ended secret or a new address.
void Network::State::watch_connections(int64_t now_ms) {
  constexpr int64_t kSweepMsPerConnection = 4;
  constexpr int64_t kLongestSweepMs = 2000;
  const bool listens = !context.options.listen.empty();
  const std::vector<std::string> secrets = listens ? context.options.secrets() : std::vector<std::string>();
  std::vector<std::shared_ptr<Connection>> watched;
  for (const auto& weak : std::exchange(context.busy, {})) {
    if (const auto connection = weak.lock()) watched.emplace_back(connection)->rest();
  }
  if (now_ms >= next_sweep_ms || secrets != swept_secrets) {
    watched.assign(context.connections.begin(), context.connections.end());
    next_sweep_ms = now_ms + std::min(kLongestSweepMs, kSweepMsPerConnection * std::ssize(watched));
    swept_secrets = secrets;
  }
  for (const auto& connection : watched) {
    connection->watch(now_ms);
    if (listens) connection->require_secret(secrets);
  }
}

void Network::State::tick() {
  if (context.stopping) return;
  const int64_t now_ms = steady_ms();
  watch_connections(now_ms);
  relays.tick(now_ms);
  note_unreached();
  context.connect_ms *= 0.87;  // so it halves each second without a new connection
  if (std::exchange(accept_paused, false)) accept();
  ticker.expires_after(kTick);
  ticker.async_wait([this](boost::system::error_code /*error*/) { tick(); });
}

// With nothing left to wait for, the thread then ends.
void Network::State::stop() {
  context.stopping = true;
  ticker.cancel();
  close_socket(listener);
  while (!context.connections.empty()) (*context.connections.begin())->close(kShuttingDown);
  to_self->close(kShuttingDown);
  for (auto& [lane, calls] : waiting) {
    for (const Call& call : std::exchange(calls, {}))
      call.done({.error = Error(Fault::kUnreachable, kShuttingDown)});
  }
  context.io->close();
}

Network::Network(NetworkOptions options) : state_(std::make_unique<State>(std::move(options))) {
  state_->post([state = state_.get()] { state->tick(); });
  state_->thread = std::thread([io = state_->context.io, context = &state_->context] {
    context_of_thread = context;
    pthread_setname_np(pthread_self(), "network");
    io->run();
  });
}

Network::~Network() {
  // A second turn, so that replies already given are written first.
  state_->post([state = state_.get()] { state->post([state] { state->stop(); }); });
  state_->thread.join();
}

void Network::serve(Handler handler) {
  listen_on(state_->listener, state_->context.options.listen);
  state_->port = state_->listener.local_endpoint().port();
  state_->post([state = state_.get(), handler = std::move(handler)]() mutable {
    state->context.handler = [state, handler = std::move(handler)](std::shared_ptr<Incoming> incoming) {
      if (state->relays.accept(incoming)) handler(std::move(incoming));
    };
    state->accept();
  });
}

void Network::call(NodeId peer, std::string request, CallOptions options, Callback done) {
  state_->post(
      [state = state_.get(), peer, request = std::move(request), options, done = std::move(done)]() mutable {
        if (options.lane == kSpareLane)
          return state->call_with_spare(peer, std::move(request), options, std::move(done));
        state->relays.call(peer, std::move(request), options, std::move(done));
      });
}

Reply Network::call(NodeId peer, std::string request, CallOptions options) {
  invariant(!state_->context.io->get_executor().running_in_this_thread(),
            "the network's thread never waits for a reply");
  const auto promise = std::make_shared<std::promise<Reply>>();
  call(peer, std::move(request), options, [promise](Reply reply) { promise->set_value(std::move(reply)); });
  Reply reply = promise->get_future().get();
  if (reply.error) throw Error(*reply.error);
  return reply;
}

void Network::dial(NodeId peer, Charge charge) {
  state_->post([state = state_.get(), peer, charge] { state->dial(peer, charge); });
}

void Network::disconnect(NodeId peer) {
  state_->post([state = state_.get(), peer] {
    state->relays.abandon(peer);
    for (const auto& connection : state->connections_to(peer)) connection->close("this end gave up on it");
  });
}

void Network::drop_stuck_bytes(uint64_t job) { close_stuck(state_->context, job, false); }

void drop_stalled_exchange(uint64_t job) {
  invariant(context_of_thread != nullptr, "only the network's thread looks at its sockets");
  close_stuck(*context_of_thread, job, true);
}

Traffic unsent_bytes(uint64_t job, bool with_copies) {
  invariant(context_of_thread != nullptr, "only the network's thread looks at its sockets");
  Traffic unsent;
  for (const auto& connection : context_of_thread->connections)
    connection->add_unsent(job, with_copies, unsent);
  return unsent;
}

NodeId Network::relay_for(NodeId peer) const { return state_->relays.relay_for(peer); }

int64_t Network::unreached_ms(NodeId peer) const {
  if (relay_for(peer) != kNoNode) return 0;
  const std::lock_guard lock(state_->unreached_mutex);
  const auto found = state_->unreached_ms.find(peer);
  return found == state_->unreached_ms.end() ? 0 : std::max<int64_t>(0, found->second);
}

uint16_t Network::port() const { return state_->port; }

Meter& Network::meter() { return state_->context.meter; }

Network::Statistics Network::statistics() const {
  return {state_->context.connection_count, state_->context.messages_sent, state_->context.breaks};
}

}  // namespace prefixsort
