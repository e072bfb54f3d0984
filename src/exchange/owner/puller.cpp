#include "exchange/owner/puller.h"

#include "base/checksum.h"
#include "base/clock.h"
#include "exchange/packets.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

// A cut that ends sooner costs only what it costs TCP.
constexpr int64_t kBriefCutMs = 8000;

}  // namespace

Puller::Update::Update(Puller& puller) : puller_(puller) {
  const auto lock = puller_.lock();
  compute();
}

Puller::Update::~Update() {
  const auto lock = puller_.lock();
  wait();
}

void Puller::Update::compute() { puller_.computing_ += std::exchange(computes_, true) ? 0 : 1; }

void Puller::Update::hold_back(Pull& pull) const {
  if (computes_) pull.held_until_ms_ = steady_ms() + kMostHeldMs;
}

void Puller::Update::wait() {
  if (!std::exchange(computes_, false)) return;
  --puller_.computing_;
  puller_.renew_holds();
}

// While updates keep getting ready, none is stuck, and the wait starts anew.
void Puller::renew_holds() {
  const bool more_come = computing_ >= cores_ || !expected_.empty();
  const int64_t now_ms = steady_ms();
  for (Pull* pull : pulls_) {
    if (is_held(*pull, now_ms)) pull->held_until_ms_ = more_come ? now_ms + kMostHeldMs : 0;
  }
  pump();
}

std::shared_ptr<void> Puller::expect(const void* update) {
  const std::lock_guard lock(mutex_);
  expected_.insert(update);
  return {nullptr, [this, update](void*) {
            const std::lock_guard ending(mutex_);
            if (expected_.erase(update) > 0) renew_holds();
          }};
}

bool Puller::links_are_busy() {
  const std::lock_guard lock(mutex_);
  return window_.links_are_busy();
}

// Each node has its own order of origins, so that owners neither start at the same one nor travel in convoy.
uint64_t Puller::place_of(NodeId origin) const {
  return (checksum({}, (uint64_t{self_} << 32) | origin) << 32) | origin;
}

void Puller::ask(Pull& pull, uint64_t source, NodeId origin, int kind) {
  const int64_t now_ms = steady_ms();
  origins_.resize(std::max<size_t>(origins_.size(), origin + 1));
  pull.queue_[{place_of(origin), source}] = kind;
  if (origin == self_ && origins_[origin].due_ms <= now_ms && pull.has_room())
    start(pull, source, origin, now_ms);
}

// A job's nth pull goes after its earlier ones, and before any other job's nth.
void Puller::join(Pull& pull, uint64_t job, const void* update) {
  pull.job_ = job;
  const size_t own = std::ranges::count(pulls_, job, &Pull::job_);
  std::map<uint64_t, size_t> passed;  // by job
  const auto place = std::ranges::find_if(
      pulls_, [&](const Pull* other) { return passed[other->job_]++ >= own && passed[job] == own; });
  pulls_.insert(place, &pull);
  expected_.erase(update);
}

void Puller::settle_as_lost(const Pull& pull, std::optional<uint64_t> source) {
  for (Call& call : calls_) {
    for (Call::Part& part : call.parts) {
      if (part.pull == &pull && part.source == source.value_or(part.source))
        std::exchange(part.pull, nullptr)->settle(part.source, {.lost = true});
    }
  }
}

void Puller::leave(Pull& pull) {
  settle_as_lost(pull, std::nullopt);
  pulls_.remove(&pull);
}

void Puller::withdraw(Pull& pull, uint64_t source, NodeId origin) {
  settle_as_lost(pull, source);
  pull.queue_.erase({place_of(origin), source});
}

bool Puller::has_room() const { return prompt_calls_ < most_calls_ && expected_bytes_ < window_.bytes(); }

void Puller::free_room(Call& call) {
  if (!std::exchange(call.prompt, false)) return;
  --origins_[call.origin].prompt_calls;
  --prompt_calls_;
  expected_bytes_ -= call.expected_bytes;
}

void Puller::mark_late(int64_t now_ms) {
  for (Call& call : calls_) {
    if (now_ms - call.started_ms <= WindowSize::kLateMs) return;
    if (now_ms - call.started_ms > window_.lapse_ms()) free_room(call);
    if (call.origin == self_ || call.relay != kNoNode) continue;
    Origin& origin = origins_[call.origin];
    if (!call.late && call.is_opening()) ++origin.late_openings;
    if (!std::exchange(call.late, true)) ++origin.late_calls;
    origin.detoured = network_.relay_for(call.origin) != kNoNode;
    for (Call::Part& part : call.parts) {
      if (origin.detoured && part.pull != nullptr && part.pull->gives_up(part.source))
        std::exchange(part.pull, nullptr)->settle(part.source, {.lost = true});
    }
  }
}

void Puller::pump() {
  const int64_t now_ms = steady_ms();
  if (now_ms - marked_ms_ > WindowSize::kLateMs / 16) mark_late(marked_ms_ = now_ms);
  while (has_room() && start_next(now_ms)) {
  }
}

// Calls that pile up at one origin leave the links of the others idle, so those with the fewest go first.
bool Puller::start_next(int64_t now_ms) {
  for (unsigned level = 0, next = 0; next != UINT_MAX; level = next) {
    next = UINT_MAX;
    for (Pull* pull : pulls_) {
      if (!pull->has_room() || is_held(*pull, now_ms)) continue;
      for (const auto [key, kind] : pull->queue_) {
        const auto origin = static_cast<NodeId>(key.first);
        const Origin& state = origins_[origin];
        if (state.due_ms > now_ms || (state.is_late_for(kind) && !state.detoured)) continue;
        if (state.prompt_calls > level) next = std::min(next, state.prompt_calls);
        if (state.prompt_calls == level && start(*pull, key.second, origin, now_ms)) return true;
      }
    }
  }
  return false;
}

// An owner that left each origin after so many bytes would leave the quick ones soonest, and their links
// would often idle. So it stays with those, even if that takes it to a later range.
void Puller::ask_again(NodeId origin, int64_t now_ms) {
  if (!has_room() || origins_[origin].prompt_calls > 0) return;
  for (Pull* pull : pulls_) {
    const auto next = pull->queue_.lower_bound({place_of(origin), 0});
    if (next != pull->queue_.end() && next->first.first == place_of(origin) && pull->has_room() &&
        !is_held(*pull, now_ms) && start(*pull, next->first.second, origin, now_ms))
      return;
  }
}

bool Puller::start(Pull& first, uint64_t source, NodeId origin, int64_t now_ms) {
  Origin& state = origins_[origin];
  const bool local = origin == self_;
  Call call{.origin = origin, .relay = network_.relay_for(origin), .started_ms = now_ms, .prompt = !local};
  const bool relayed = call.relay != kNoNode;
  if (!relayed || state.relayed_since_ms == 0) state.relayed_since_ms = relayed ? now_ms : 0;
  if (!relayed && state.is_late_for(first.queue_.at({place_of(origin), source}))) return false;

  pb::Request request;
  pb::SliceCall& slices = *request.mutable_slices();
  const Charge charge = first.charge_of(source);
  const size_t most_bytes = std::min(window_.piece_bytes(), smooth_bytes());
  const auto add = [&](Pull& pull, uint64_t at) {
    const auto queued = pull.queue_.find({place_of(origin), at});
    const int kind = queued->second;
    const double expected_bytes = std::min(window_.expected_bytes(kind), static_cast<double>(most_bytes));
    const bool rides = !call.parts.empty();
    const Charge its = pull.charge_of(at);
    if (rides && (call.expected_bytes + expected_bytes > static_cast<double>(credit_bytes_) ||
                  its.job != charge.job || its.tag() != charge.tag()))
      return;
    const Way way{relayed, now_ms - state.relayed_since_ms < kBriefCutMs, rides,
                  static_cast<size_t>(expected_bytes), most_bytes};
    if (!pull.pay(at, way, slices)) return;
    call.parts.push_back({&pull, at, kind, slices.slices().rbegin()->ByteSizeLong()});
    call.expected_bytes += expected_bytes;
    pull.queue_.erase(queued);
  };
  add(first, source);
  if (call.parts.empty()) return false;
  for (Pull* pull : pulls_) {
    const auto next = pull->queue_.lower_bound({place_of(origin), 0});
    if (!local && next != pull->queue_.end() && next->first.first == place_of(origin) && pull->has_room())
      add(*pull, next->first.second);
  }
  if (call.parts.size() > 1) slices.set_credit_bytes(static_cast<uint32_t>(credit_bytes_));

  if (call.prompt) {
    ++state.prompt_calls;
    ++prompt_calls_;
    expected_bytes_ += call.expected_bytes;
  }
  const auto open = calls_.insert(calls_.end(), std::move(call));
  network_.call(origin, request.SerializeAsString(), {charge, 0, Lane::kMain, open->relay},
                [this, open](const Reply& reply) { finish(open, reply); });
  return true;
}

void Puller::finish(Calls::iterator call, const Reply& reply) {
  pb::SliceReplies replies;
  std::optional<Error> error = reply.error;
  if (!error && !replies.ParseFromString(reply.body))
    error.emplace(Fault::kCorrupt, "cannot parse an origin's reply");
  const int64_t now_ms = steady_ms();
  const std::lock_guard lock(mutex_);
  Origin& origin = origins_[call->origin];
  const bool timed = call->origin != self_ && !error;
  // One slow origin must not pass for a slow link.
  if (timed && (std::exchange(last_origin_, call->origin) != call->origin || !call->late))
    window_.note_call({reply.body.size(), now_ms - call->started_ms, replies.held_ms(), reply.round_trip_ms},
                      now_ms);
  free_room(*call);
  if (call->late) --origin.late_calls;
  if (call->late && call->is_opening()) --origin.late_openings;
  bool failed = error.has_value();

  // The first request bears the call's framing.
  uint64_t wire_bytes = reply.request_wire_bytes + reply.reply_wire_bytes;
  for (int at = static_cast<int>(call->parts.size()) - 1; at >= 0; --at) {
    const Call::Part& part = call->parts[at];
    Result result{.reply = !error && at < replies.slices_size() ? replies.mutable_slices(at) : nullptr,
                  .error = error,
                  .outage = reply.outage,
                  .answered = reply.from.node != kNoNode,
                  .lost = reply.from.node == kNoNode && reply.request_wire_bytes > 0,
                  .fenced = replies.fenced()};
    const size_t reply_bytes = result.reply != nullptr ? result.reply->ByteSizeLong() : 0;
    result.wire_bytes = at == 0 ? wire_bytes : std::min(wire_bytes, part.request_bytes + reply_bytes);
    wire_bytes -= result.wire_bytes;
    if (result.reply != nullptr && result.reply->fault() != 0) {
      result.error.emplace(static_cast<Fault>(result.reply->fault()), result.reply->error());
      failed = true;
    } else if (result.reply != nullptr && timed && !result.reply->again()) {
      window_.note_reply(part.kind, reply_bytes + result.reply->bytes_left());
    }
    if (part.pull != nullptr) part.pull->settle(part.source, result);
  }
  origin.failures = failed ? origin.failures + 1 : 0;
  origin.due_ms = origin.failures > 1 ? now_ms + jittered(int64_t{25} << std::min(origin.failures, 6U)) : 0;
  if (timed && !failed && window_.is_quick(now_ms - call->started_ms)) ask_again(call->origin, now_ms);
  calls_.erase(call);
  pump();
}

}  // namespace prefixsort
