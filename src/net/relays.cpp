// A request whose charge is marked `enveloped` has one of these bodies. All numbers are varints.
//
//   kForward | target | lane | timeout | what the target is to get
//   kDeliver | first sender | its incarnation | the request
//   kPing
//
// The answer to kForward:  outage | fault | replier | its incarnation | the reply, or the error's message

#include "net/relays.h"

#include <algorithm>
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

}  // namespace

NodeId Relays::relay_for(NodeId peer) {
  const std::lock_guard lock(mutex_);
  if (!relays_to(peer)) return kNoNode;
  Route& route = routes_.at(peer);
  return route.relays[++route.turn % route.relays.size()];
}

void Relays::call(NodeId peer, std::string request, CallOptions options, Network::Callback done) {
  const NodeId relay = options.relay ? *options.relay : relay_for(peer);
  if (relay == kNoNode) {
    return links_.call(peer, std::move(request), options, [this, peer, done = std::move(done)](Reply reply) {
      if (reply.outage == Outage::kSilence) search(peer);
      done(std::move(reply));
    });
  }
  const std::pair name(peer, ++last_call_);
  open_[name] = std::move(done);
  const std::string envelope =
      envelop(request, Kind::kDeliver, options_.self.node, options_.self.incarnation);
  call_through(relay, peer, envelope, options, [=, this](Reply reply) {
    if (reply.from.node == kNoNode) {
      std::unique_lock lock(mutex_);
      std::erase(routes_[peer].relays, relay);
      lock.unlock();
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
  if (!options_.node_count) return;
  std::unique_lock lock(mutex_);
  Route& route = routes_[peer];
  lock.unlock();
  if (!route.relays.empty() || steady_ms() < route.next_search_ms) return;
  // Most often the peer itself is gone, and every node is searching.
  route.next_search_ms = steady_ms() + (options_.dead_path_ms / 2 << std::min(route.searches++, 3U));
  ask_candidates(peer, 3);
}

void Relays::ask_candidates(NodeId peer, size_t count) {
  std::vector<NodeId> candidates;
  for (NodeId node = 0; node < options_.node_count(); ++node) {
    if (node != peer && node != options_.self.node && !relays_to(node)) candidates.push_back(node);
  }
  std::ranges::shuffle(candidates, std::minstd_rand(std::random_device()()));
  candidates.resize(std::min(count, candidates.size()));
  for (const NodeId relay : candidates) {
    call_through(relay, peer, envelop({}, Kind::kPing), {{}, options_.dead_path_ms, Lane::kControl},
                 [=, this](const Reply& reply) {
                   if (!reply.error) add_relay(peer, relay);
                 });
  }
}

void Relays::add_relay(NodeId peer, NodeId relay) {
  std::unique_lock lock(mutex_);
  Route& route = routes_.at(peer);
  if (std::ranges::count(route.relays, relay) == 0) route.relays.push_back(relay);
  lock.unlock();
  if (std::exchange(route.searches, 0) == 0) return;
  route.next_search_ms = 0;
  log("relaying", "the link to node {} is dead, so calls to it go through other nodes", peer);
  links_.stop_dialing(peer);
  // Every range needs every origin, so one overloaded relay would slow them all.
  ask_candidates(peer, 12);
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

void Relays::tick() {
  for (auto& [peer, route] : routes_) {
    if (route.relays.empty() || std::exchange(route.pinging, true)) continue;
    links_.call(peer, envelop({}, Kind::kPing), enveloped({.lane = Lane::kControl}),
                [this, &route = route](const Reply& reply) {
                  route.pinging = false;
                  const std::lock_guard lock(mutex_);
                  if (!reply.error) route.relays.clear();
                });
  }
}

}  // namespace prefixsort
