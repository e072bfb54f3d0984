// A request whose charge is marked `enveloped` has one of these bodies. All numbers are varints.
//
//   kForward | target | lane | timeout | what the target is to get
//   kDeliver | first sender | its incarnation | the request
//   kPing
//
// The answer to kForward:  outage | fault | replier | its incarnation | the reply, or the error's message

#include "net/relays.h"

#include <random>
#include <utility>

#include "base/clock.h"
#include "base/log.h"
#include "base/varint.h"

namespace prefixsort {
namespace {

enum class Kind : uint8_t { kForward, kDeliver, kPing };

template <typename... Numbers>
std::string envelop(std::string_view body, Numbers... numbers) {
  std::string bytes;
  (append_varint(bytes, static_cast<uint64_t>(numbers)), ...);
  return bytes.append(body);
}

CallOptions enveloped(CallOptions options) {
  options.charge.enveloped = true;
  return options;
}

// Replaces the relay's answer by the reply that it holds.
void unwrap(Reply& reply) {
  const std::string answer = std::exchange(reply.body, {});
  ByteReader reader(answer);
  reply.outage = static_cast<Outage>(reader.varint());
  const uint64_t fault = reader.varint();
  reply.from.node = static_cast<NodeId>(reader.varint());
  reply.from.incarnation = reader.varint();
  if (fault == 0) {
    reply.body = reader.rest();
  } else {
    reply.error.emplace(static_cast<Fault>(fault), std::string(reader.rest()));
  }
}

bool got_through(const Reply& reply) { return reply.from.node != kNoNode; }

}  // namespace

NodeId Relays::relay_for(NodeId peer) const {
  const std::lock_guard lock(mutex_);
  const auto found = routes_.find(peer);
  return found == routes_.end() ? kNoNode : found->second.relay;
}

void Relays::set_relay(NodeId peer, NodeId relay) {
  const std::lock_guard lock(mutex_);
  routes_[peer] = {.relay = relay, .used_ms = steady_ms(), .pinging = routes_[peer].pinging};
}

void Relays::call(NodeId peer, std::string request, CallOptions options, Network::Callback done) {
  const NodeId relay = options.relay.value_or(relay_for(peer));
  if (relay == kNoNode) {
    return links_.call(peer, std::move(request), options, [this, peer, done = std::move(done)](Reply reply) {
      if (reply.outage == Outage::kSilence) search(peer);
      done(std::move(reply));
    });
  }
  if (relay == relay_for(peer)) routes_.at(peer).used_ms = steady_ms();
  const std::pair name(peer, ++last_call_);
  open_[name] = std::move(done);
  const std::string envelope =
      envelop(request, Kind::kDeliver, options_.self.node, options_.self.incarnation);
  call_through(relay, peer, envelope, options, [=, this](Reply reply) {
    if (!got_through(reply) && relay == relay_for(peer)) {
      set_relay(peer, kNoNode);
      search(peer);
    }
    if (const auto call = open_.extract(name)) call.mapped()(std::move(reply));
  });
}

void Relays::call_through(NodeId relay, NodeId peer, std::string_view envelope, CallOptions options,
                          Network::Callback done) {
  links_.call(relay, envelop(envelope, Kind::kForward, peer, options.lane, options.timeout_ms),
              enveloped(options), [done = std::move(done)](Reply reply) {
                reply.relayed = true;
                if (reply.error) {
                  // The relay is at fault, so the peer is not known to be gone.
                  reply.from = {};
                  reply.outage = Outage::kSilence;
                } else {
                  unwrap(reply);
                }
                done(std::move(reply));
              });
}

void Relays::search(NodeId peer) {
  constexpr int kCandidates = 3;
  const size_t nodes = options_.node_count ? options_.node_count() : 0;
  if (nodes < 3) return;
  std::unique_lock lock(mutex_);
  Route& route = routes_[peer];
  lock.unlock();
  route.used_ms = steady_ms();
  if (route.relay != kNoNode || route.used_ms < route.next_search_ms) return;
  // Most often the peer itself is gone, and every node is searching.
  route.next_search_ms = route.used_ms + (options_.dead_path_ms / 2 << std::min(route.searches++, 3U));
  size_t turn = std::random_device()() % nodes;
  for (size_t tries = 0, asked = 0; tries < nodes && asked < kCandidates; ++tries) {
    const auto relay = static_cast<NodeId>(++turn % nodes);
    // Dead links come in runs, as behind one switch, so the candidates lie far apart.
    if (relay == peer || relay == options_.self.node || relay_for(relay) != kNoNode) continue;
    turn += nodes > 4 * kCandidates ? nodes / kCandidates : 0;
    ++asked;
    call_through(relay, peer, envelop({}, Kind::kPing), {{}, options_.dead_path_ms, Lane::kControl},
                 [=, this](const Reply& reply) {
                   if (reply.error || relay_for(peer) != kNoNode) return;
                   log("relaying", "calls to node {} go through node {}", peer, relay);
                   set_relay(peer, relay);
                   links_.stop_dialing(peer);
                 });
  }
}

bool Relays::accept(const std::shared_ptr<Incoming>& incoming) {
  if (!std::exchange(incoming->charge.enveloped, false)) return true;
  if (incoming->from.node == kNoNode) fail(Fault::kUsage, "only nodes relay for one another");
  const std::string body = std::exchange(incoming->body, {});
  ByteReader reader(body);
  const auto kind = static_cast<Kind>(reader.varint());
  if (kind == Kind::kDeliver) {
    incoming->from.node = static_cast<NodeId>(reader.varint());
    incoming->from.incarnation = reader.varint();
    incoming->body = reader.rest();
    return true;
  }
  if (kind != Kind::kForward) {
    incoming->answer({});
    return false;
  }
  const auto target = static_cast<NodeId>(reader.varint());
  CallOptions options{.charge = incoming->charge, .lane = static_cast<Lane>(reader.varint())};
  options.timeout_ms = static_cast<int64_t>(reader.varint());
  options.charge.repeated = true;
  links_.call(target, std::string(reader.rest()), enveloped(options), [incoming](const Reply& reply) {
    incoming->answer(envelop(reply.error ? std::string_view(reply.error->what()) : reply.body, reply.outage,
                             reply.error ? static_cast<unsigned>(reply.error->fault()) : 0, reply.from.node,
                             reply.from.incarnation));
  });
  return false;
}

void Relays::abandon(NodeId peer) {
  for (auto at = open_.lower_bound({peer, 0}); at != open_.end() && at->first.first == peer;) {
    const auto call = open_.extract(at++);
    call.mapped()({.error = Error(Fault::kUnreachable, fmt::format("gave up on node {}", peer))});
  }
}

void Relays::tick(int64_t now_ms) {
  constexpr int64_t kUnusedMs = 3'600'000;
  for (auto& [peer, route] : routes_) {
    if (route.relay == kNoNode || route.pinging) continue;
    if (now_ms - route.used_ms > kUnusedMs) {
      set_relay(peer, kNoNode);
      continue;
    }
    route.pinging = true;
    links_.call(peer, envelop({}, Kind::kPing), enveloped({.lane = Lane::kControl}),
                [this, peer = peer](const Reply& reply) {
                  routes_.at(peer).pinging = false;
                  if (!reply.error) set_relay(peer, kNoNode);
                });
  }
}

}  // namespace prefixsort
