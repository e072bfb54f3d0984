// A request whose charge is marked `enveloped` has one of these bodies. All numbers are varints.
//
//   kForward | target | lane | timeout | what the target is to get
//   kDeliver | first sender | its incarnation | the request
//   kPing
//
// The answer to kForward:  outage | fault | replier | its incarnation | the reply, or the error's message
//
// For bookkeeping, that starts with:  the second hop's bytes out | its bytes back

#include "net/relays.h"

#include <algorithm>
#include <random>
#include <set>
#include <utility>

#include "base/clock.h"
#include "base/log.h"
#include "base/varint.h"
#include "net/second_hop.h"

namespace prefixsort {
namespace {

enum class Kind : uint8_t { kForward, kDeliver, kPing };

// Where thousands of first packets are held up at once, pings would add to the jam. So a node earns one
// search a second, saves them up for the longest wait at most, and gets one back for each link that then
// stays dead.
constexpr int64_t kSearchPriceMs = 1000;
// The waits between searches for one peer, and before its link is used again, double up to the longest.
constexpr int64_t kFirstWaitMs = 400;
constexpr int64_t kLongestWaitMs = 32 * kFirstWaitMs;

template <typename... Numbers>
std::string envelop(std::string_view body, Numbers... numbers) {
  std::string bytes;
  (append_varint(bytes, static_cast<uint64_t>(numbers)), ...);
  return bytes.append(body);
}

bool is_ping(std::string_view envelope) { return envelope == envelop({}, Kind::kPing); }

CallOptions enveloped(CallOptions options) {
  options.charge.enveloped = true;
  options.relay.reset();
  return options;
}

std::string wrap(const Reply& reply, Charge charge) {
  std::string answer = envelop(reply.error ? std::string_view(reply.error->what()) : reply.body, reply.outage,
                               reply.error ? static_cast<unsigned>(reply.error->fault()) : 0, reply.from.node,
                               reply.from.incarnation);
  if (charge.bookkeeping) answer = envelop(answer, reply.request_wire_bytes, reply.reply_wire_bytes);
  return answer;
}

// Replaces the relay's answer by the reply that it holds.
void unwrap(Reply& reply, NodeId peer, Charge charge, Meter& meter) {
  const std::string answer = std::exchange(reply.body, {});
  ByteReader reader(answer);
  if (charge.bookkeeping) {
    for (const auto& [from, to] : {std::pair(reply.from.node, peer), std::pair(peer, reply.from.node)}) {
      const uint64_t bytes = reader.varint();
      meter.count_sent(charge, bytes, from | kSecondHop);
      meter.count_received(charge, {.node = to | kSecondHop}, bytes);
    }
  }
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

NodeId Relays::relay_for(NodeId peer, bool takes_turns) {
  const std::lock_guard lock(mutex_);
  if (!relays_to(peer)) return kNoNode;
  Route& route = routes_.at(peer);
  return route.relays[takes_turns ? ++route.turn % route.relays.size() : 0];
}

void Relays::call(NodeId peer, std::string request, CallOptions options, Network::Callback done) {
  if (options_.self.node == kNoNode && options.lane != Lane::kControl)
    return links_.call(peer, std::move(request), options, std::move(done));
  // A report's closing must foresee which nodes its own bytes will pass.
  const NodeId relay = options.relay ? *options.relay : relay_for(peer, !options.charge.bookkeeping);
  // The caller chose the direct way before it was given up, and must price the other.
  if (relay == kNoNode && relays_to(peer)) {
    return done({.error = Error(Fault::kUnreachable, fmt::format("the link to node {} is dead", peer)),
                 .outage = Outage::kSilence,
                 .rerouted = true});
  }
  if (relay == kNoNode) {
    // A request that never left can still take the other way.
    if (options_.node_count && !options.relay && !links_.is_connected(peer, options.lane)) {
      done = [=, this, done = std::move(done)](Reply reply) {
        if (reply.rerouted && reply.request_wire_bytes == 0) return call(peer, request, options, done);
        done(std::move(reply));
      };
    }
    return call_directly(peer, std::move(request), options, std::move(done));
  }
  const std::pair name(peer, ++last_call_);
  open_[name] = {relay, std::move(done)};
  const std::string envelope =
      envelop(request, Kind::kDeliver, options_.self.node, options_.self.incarnation);
  call_through(relay, peer, envelope, options, [=, this](Reply reply) {
    if (reply.from.node == kNoNode) {
      std::unique_lock lock(mutex_);
      std::erase(routes_[peer].relays, relay);
      lock.unlock();
      search(peer, true);
      reply.rerouted = true;
    }
    if (const auto call = open_.extract(name)) call.mapped().done(std::move(reply));
  });
}

void Relays::call_directly(NodeId peer, std::string request, CallOptions options, Network::Callback done) {
  ++direct_calls_[peer];
  links_.call(peer, std::move(request), options, [this, peer, done = std::move(done)](Reply reply) {
    --direct_calls_[peer];
    if (reply.outage == Outage::kSilence) search(peer, true);
    reply.rerouted = reply.outage == Outage::kSilence && relays_to(peer);
    done(std::move(reply));
  });
}

// Pings start no search, or those for a node that is gone would keep each other going.
void Relays::send(bool pings, NodeId peer, std::string request, CallOptions options, Network::Callback done) {
  if (pings) return links_.call(peer, std::move(request), enveloped(options), std::move(done));
  call_directly(peer, std::move(request), enveloped(options), std::move(done));
}

void Relays::call_through(NodeId relay, NodeId peer, std::string_view envelope, CallOptions options,
                          Network::Callback done) {
  send(is_ping(envelope), relay, envelop(envelope, Kind::kForward, peer, options.lane, options.timeout_ms),
       options, [this, peer, charge = options.charge, done = std::move(done)](Reply reply) {
         reply.relayed = true;
         if (reply.error) {
           // The relay is at fault, so the peer is not known to be gone.
           reply.from = {};
           reply.outage = Outage::kSilence;
         } else {
           unwrap(reply, peer, charge, meter_);
         }
         done(std::move(reply));
       });
}

Relays::Route& Relays::route_to(NodeId peer) {
  const std::lock_guard lock(mutex_);
  return routes_[peer];
}

void Relays::note_silence(NodeId peer) {
  if (relays_to(peer)) {
    links_.release_calls(peer);
  } else if (direct_calls_[peer] > 0) {
    // The peer may have found a way already.
    const NodeId relay = std::exchange(route_to(peer).came_through, kNoNode);
    relay == kNoNode ? search(peer, false) : add_relay(peer, relay, now_ms_);
  }
}

void Relays::search(NodeId peer, bool failed) {
  if (!options_.node_count) return;
  Route& route = route_to(peer);
  route.failed = failed;
  if (!route.relays.empty() || now_ms_ < route.next_search_ms) return;
  if (!failed && searches_paid_ms_ > now_ms_ + kLongestWaitMs) return;
  searches_paid_ms_ = std::max(searches_paid_ms_, now_ms_) + (failed ? 0 : kSearchPriceMs);
  // Most often the peer itself is gone, and every node is searching.
  if (now_ms_ > route.next_search_ms + kLongestWaitMs) route.search_gap_ms = 0;
  route.search_gap_ms = std::clamp(2 * route.search_gap_ms, kFirstWaitMs, kLongestWaitMs);
  route.next_search_ms = now_ms_ + route.search_gap_ms;
  ask_candidates(peer, 2);
}

void Relays::ask_candidates(NodeId peer, size_t count) {
  std::vector<NodeId> candidates;
  for (NodeId node = 0; node < options_.node_count(); ++node) {
    if (node != peer && node != options_.self.node && !relays_to(node)) candidates.push_back(node);
  }
  std::ranges::shuffle(candidates, std::minstd_rand(std::random_device()()));
  std::ranges::partition(candidates, [&](NodeId node) { return links_.is_connected(node, Lane::kMain); });
  candidates.resize(std::min(count, candidates.size()));
  for (const NodeId relay : candidates) {
    call_through(relay, peer, envelop({}, Kind::kPing), {{}, kLongestWaitMs},
                 [=, this, asked_ms = now_ms_](const Reply& reply) {
                   if (!reply.error) add_relay(peer, relay, asked_ms);
                 });
  }
}

// Behind a deep queue the ping returns too, but what was sent before it has then returned first.
void Relays::add_relay(NodeId peer, NodeId relay, int64_t asked_ms) {
  Route& route = routes_.at(peer);
  const bool is_first = route.relays.empty();
  if (is_first && !route.failed && !links_.silent_since(peer, asked_ms)) return;
  std::unique_lock lock(mutex_);
  if (std::ranges::count(route.relays, relay) == 0) route.relays.push_back(relay);
  if (!is_first) return;
  for (auto& [other, its] : routes_) std::erase(its.relays, peer);
  lock.unlock();
  log("relaying", "the link to node {} is dead, so calls to it go through other nodes", peer);
  route.next_search_ms = 0;
  route.since_ms = now_ms_;
  // A link that loses most packets works now and then, so after each relapse it rests for longer.
  route.next_look_ms =
      now_ms_ + std::min(kFirstWaitMs << std::min(2 * route.outages++, 8U), 2 * kLongestWaitMs);
  links_.release_calls(peer);
  // Every range needs every origin, so one overloaded relay would slow them all. A link carries less of a
  // node's traffic in a larger cluster.
  ask_candidates(peer, std::min<size_t>(12, 400 / options_.node_count()));
}

bool Relays::accept(const std::shared_ptr<Incoming>& incoming) {
  if (!std::exchange(incoming->charge.enveloped, false)) return true;
  const std::string body = std::exchange(incoming->body, {});
  ByteReader reader(body);
  const auto kind = static_cast<Kind>(reader.varint());
  if (kind == Kind::kDeliver) {
    const auto sender = static_cast<NodeId>(reader.varint());
    const NodeId relay = std::exchange(incoming->from.node, sender);
    if (sender != kNoNode) route_to(sender).came_through = relay;
    incoming->from.incarnation = reader.varint();
    incoming->body = reader.rest();
    return true;
  }
  if (kind != Kind::kForward) {
    incoming->answer({});
    return false;
  }
  const auto target = static_cast<NodeId>(reader.varint());
  if (relays_to(target) || !options_.may_relay(incoming->secret)) {
    const Error error(Fault::kUnreachable,
                      fmt::format("node {} has no sound link to node {} either", options_.self.node, target));
    incoming->answer(wrap({.error = error, .outage = Outage::kSilence}, incoming->charge));
    return false;
  }
  CallOptions options{.charge = incoming->charge, .lane = static_cast<Lane>(reader.varint())};
  options.timeout_ms = static_cast<int64_t>(reader.varint());
  options.charge.repeated = true;
  const std::string_view envelope = reader.rest();
  send(is_ping(envelope), target, std::string(envelope), options,
       [incoming](const Reply& reply) { incoming->answer(wrap(reply, incoming->charge)); });
  return false;
}

void Relays::abandon(NodeId peer) {
  for (auto at = open_.lower_bound({peer, 0}); at != open_.end() && at->first.first == peer;) {
    const auto call = open_.extract(at++);
    call.mapped().done({.error = Error(Fault::kUnreachable, fmt::format("gave up on node {}", peer))});
  }
}

void Relays::tick(int64_t now_ms) {
  now_ms_ = now_ms;
  for (auto& [peer, route] : routes_) {
    if (route.relays.empty() || now_ms < route.next_look_ms) continue;
    const int64_t lasted_ms = now_ms - route.since_ms;
    route.next_look_ms = now_ms + jittered(std::clamp(lasted_ms / 8, kFirstWaitMs / 2, kLongestWaitMs));
    if (!links_.works_again(peer, route.since_ms)) {
      if (!std::exchange(route.confirmed, true)) searches_paid_ms_ -= kSearchPriceMs;
      continue;
    }
    route.failed = route.confirmed = false;
    const std::lock_guard lock(mutex_);
    route.relays.clear();
  }
  release_stranded_calls();
}

// Their link works again, and their relay has fallen silent. They would otherwise wait out their time.
void Relays::release_stranded_calls() {
  std::set<NodeId> former_relays;
  for (const auto& [name, call] : open_)
    if (!relays_to(name.first)) former_relays.insert(call.relay);
  for (const NodeId relay : former_relays)
    if (links_.silent_since(relay, INT64_MAX)) links_.release_calls(relay);
}

}  // namespace prefixsort
