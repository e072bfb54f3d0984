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

namespace prefixsort {
namespace {

constexpr auto kTick = std::chrono::milliseconds(200);
constexpr int kAcceptsPerTurn = 16;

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

  void call(NodeId peer, std::string request, CallOptions options, Callback done);
  std::shared_ptr<DialedConnection> connection_to(NodeId peer, Lane lane);
  bool make_room(Lane lane);
  void dial(NodeId peer, Charge charge);
  void send(Call call);
  void send_waiting(Lane lane);
  void call_self(std::string request, CallOptions options, Callback done);
  void reject(const Error& error, Callback done);
  void disconnect(NodeId peer);
  bool is_connected(NodeId peer, Lane lane);
  std::shared_ptr<DialedConnection> open(NodeId peer, Lane lane, Charge charge);
  std::vector<std::shared_ptr<DialedConnection>> silent(NodeId peer);
  bool silent_since(NodeId peer, int64_t since_ms);
  void release_calls(NodeId peer);
  bool works_again(NodeId peer, int64_t since_ms);
  void accept();
  void tick();
  void stop();
  std::vector<std::shared_ptr<Connection>> connections() const {
    return {context.connections.begin(), context.connections.end()};
  }

  NetworkContext context;
  Socket listener{*context.io};
  boost::asio::steady_timer ticker{*context.io};
  std::map<Lane, std::map<NodeId, std::weak_ptr<DialedConnection>>> dialed;
  std::map<Lane, std::deque<Call>> waiting;  // for room for their connections
  OpenCalls own_calls;
  Relays relays{context.options,
                {std::bind_front(&State::call, this), std::bind_front(&State::is_connected, this),
                 std::bind_front(&State::silent_since, this), std::bind_front(&State::release_calls, this),
                 std::bind_front(&State::works_again, this)}};
  std::atomic<uint16_t> port = 0;
  bool accept_paused = false;
  bool stopping = false;
  std::thread thread;
};

void Network::State::call(NodeId peer, std::string request, CallOptions options, Callback done) {
  if (stopping) return reject({Fault::kUnreachable, "this process is shutting down"}, std::move(done));
  if (request.size() > kMaxMessageBytes) {
    return reject({Fault::kFailed, fmt::format("a request of {} bytes is over the limit of {}",
                                               request.size(), kMaxMessageBytes)},
                  std::move(done));
  }
  if (peer == context.options.self.node) return call_self(std::move(request), options, std::move(done));
  Call call{peer, std::move(request), options, std::move(done)};
  if (connection_to(peer, options.lane)) return send(std::move(call));
  waiting[options.lane].push_back(std::move(call));
  send_waiting(options.lane);
}

std::shared_ptr<DialedConnection> Network::State::connection_to(NodeId peer, Lane lane) {
  const auto found = dialed[lane].find(peer);
  auto connection = found == dialed[lane].end() ? nullptr : found->second.lock();
  return connection && !connection->closed() ? connection : nullptr;
}

bool Network::State::make_room(Lane lane) {
  auto& peers = dialed[lane];
  if (peers.size() < context.options.max_dialed_per_lane) return true;
  std::optional<std::pair<int64_t, NodeId>> idlest;
  for (const auto& [peer, weak] : peers) {
    const auto connection = connection_to(peer, lane);
    const std::optional<int64_t> since_ms = connection ? connection->idle_since_ms() : INT64_MIN;
    if (since_ms && (!idlest || *since_ms < idlest->first)) idlest = {*since_ms, peer};
  }
  if (!idlest) return false;
  if (const auto connection = connection_to(idlest->second, lane)) connection->close("it was idle");
  peers.erase(idlest->second);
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

std::shared_ptr<DialedConnection> Network::State::open(NodeId peer, Lane lane, Charge charge) {
  // Not make_shared, whose memory the weak pointer would keep.
  std::shared_ptr<DialedConnection> connection = std::make_unique<DialedConnection>(context, peer, charge);
  dialed[lane][peer] = connection;
  return connection;
}

void Network::State::dial(NodeId peer, Charge charge) {
  if (!stopping && !connection_to(peer, Lane::kMain)) open(peer, Lane::kMain, charge)->dial();
}

void Network::State::send(Call call) {
  const Lane lane = call.options.lane;
  auto connection = connection_to(call.peer, lane);
  const bool fresh = !connection;
  if (fresh) connection = open(call.peer, lane, call.options.charge);
  connection->call(std::move(call.request), call.options,
                   [this, lane, done = std::move(call.done)](Reply reply) {
                     if (!waiting[lane].empty()) post([this, lane] { send_waiting(lane); });
                     done(std::move(reply));
                   });
  if (fresh) connection->dial();
}

void Network::State::call_self(std::string request, CallOptions options, Callback done) {
  const uint64_t number = own_calls.add(options.charge, std::move(done));
  if (options.timeout_ms > 0) {
    own_calls.set_timeout(number, *context.io, options.timeout_ms, [this, number, options] {
      own_calls.give_up(number,
                        {Fault::kUnreachable,
                         fmt::format("no reply from this node itself within {} ms", options.timeout_ms)});
    });
  }
  serve_request(context, context.options.self,
                {.call = number, .charge = options.charge, .body = std::move(request)}, [this](Frame reply) {
                  own_calls.finish(reply.call, context.options.self, reply.fault, std::move(reply.body));
                });
}

void Network::State::reject(const Error& error, Callback done) {
  own_calls.finish(own_calls.add({}, std::move(done)), {}, static_cast<uint8_t>(error.fault()), error.what());
}

bool Network::State::is_connected(NodeId peer, Lane lane) {
  const auto connection = connection_to(peer, lane);
  return peer == context.options.self.node || (connection && connection->connected());
}

std::vector<std::shared_ptr<DialedConnection>> Network::State::silent(NodeId peer) {
  std::vector<std::shared_ptr<DialedConnection>> found;
  for (const Lane lane : {Lane::kMain, Lane::kControl}) {
    auto connection = connection_to(peer, lane);
    if (connection && connection->is_silent(steady_ms())) found.push_back(std::move(connection));
  }
  return found;
}

bool Network::State::silent_since(NodeId peer, int64_t since_ms) {
  return std::ranges::any_of(silent(peer),
                             [&](const auto& connection) { return !connection->heard_since(since_ms); });
}

void Network::State::release_calls(NodeId peer) {
  for (const auto& connection : silent(peer)) connection->release_calls();
}

// TCP goes on trying the pair's own connection, so nothing more is sent to find out. One that it has given up
// is replaced.
bool Network::State::works_again(NodeId peer, int64_t since_ms) {
  if (!silent(peer).empty()) return false;
  const auto control = connection_to(peer, Lane::kControl);
  if (control && control->heard_since(since_ms)) return true;
  dial(peer, {});
  return is_connected(peer, Lane::kMain);
}

void Network::State::disconnect(NodeId peer) {
  relays.abandon(peer);
  for (const Lane lane : {Lane::kMain, Lane::kControl}) {
    const auto entry = dialed[lane].extract(peer);
    if (!entry) continue;
    if (const auto connection = entry.mapped().lock()) connection->close("this end gave up on it");
  }
}

void Network::State::accept() {
  if (stopping) return;
  try {
    for (int turn = 0; turn < kAcceptsPerTurn; ++turn) {
      std::optional<Socket> socket = accept_from(listener);
      if (!socket) break;
      serve_connection(context, std::move(*socket));
    }
  } catch (const std::exception& error) {
    log("accept_failed", "{}; raise the limit on open files if this goes on", error.what());
    accept_paused = true;
    return;
  }
  listener.async_wait(Socket::wait_read, [this](boost::system::error_code /*error*/) { accept(); });
}

void Network::State::tick() {
  if (stopping) return;
  const int64_t now_ms = steady_ms();
  for (const auto& connection : connections()) connection->watch(now_ms);
  relays.tick(now_ms);
  context.connect_ms *= 0.87;  // so it halves each second without a new connection
  if (std::exchange(accept_paused, false)) accept();
  ticker.expires_after(kTick);
  ticker.async_wait([this](boost::system::error_code /*error*/) { tick(); });
}

// With nothing left to wait for, the thread then ends.
void Network::State::stop() {
  stopping = true;
  ticker.cancel();
  close_socket(listener);
  for (const auto& connection : connections()) connection->close("this process is shutting down");
  for (auto& [lane, calls] : waiting) {
    for (Call& call : std::exchange(calls, {}))
      reject({Fault::kUnreachable, "this process is shutting down"}, std::move(call.done));
  }
  own_calls.fail_all({Fault::kUnreachable, "this process is shutting down"});
  context.io->close();
}

Network::Network(NetworkOptions options) : state_(std::make_unique<State>(std::move(options))) {
  state_->post([state = state_.get()] { state->tick(); });
  state_->thread = std::thread([io = state_->context.io] {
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
  state_->post([state = state_.get(), peer] { state->disconnect(peer); });
}

NodeId Network::relay_for(NodeId peer) const { return state_->relays.relay_for(peer); }

uint16_t Network::port() const { return state_->port; }

Meter& Network::meter() { return state_->context.meter; }

Network::Statistics Network::statistics() const {
  return {state_->context.connection_count, state_->context.messages_sent};
}

}  // namespace prefixsort
