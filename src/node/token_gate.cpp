#include "node/token_gate.h"

#include "base/clock.h"
#include "catalog/config/tokens.h"
#include "protocol/ids.h"
#include "protocol/rpc.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr size_t kMostWaitingBytes = 2 << 20;
constexpr size_t kBytesPerCall = 1024;

// What it takes to get a quorum back, and to see why there is none.
bool works_without_lease(const pb::Request& request) {
  return request.has_exchange_config() || request.has_catalog() || request.has_find_leader() ||
         request.has_heartbeat() || request.has_hand_over() || request.has_get_status() ||
         request.has_read_clock();
}

}  // namespace

void TokenGate::admit(const pb::Request& request, const std::shared_ptr<Incoming>& call,
                      std::function<void()> serve) {
  release();
  const bool is_own = call->secret.empty();
  if (is_own || works_without_lease(request)) return serve();
  const bool is_accepted = agreed_.accepts(call->secret);
  // A piece of a file is long and shows nothing, and the calls that make it count are checked.
  const bool needs_check = call->secret != agreed_.get()->tokens[0] && !request.has_write_file();
  if (is_accepted && !needs_check) return serve();
  const size_t bytes = kBytesPerCall + request.ByteSizeLong();
  // A check alone takes a moment, as a wait for a worker does.
  if (!is_accepted && waiting_bytes_ + bytes > kMostWaitingBytes) return refuse(*call);
  waiting_bytes_ += bytes;
  const int64_t came_us = steady_us();
  waiting_.push_back({call, std::move(serve), steady_ms() + kClientPatienceMs, bytes,
                      needs_check ? std::optional(came_us) : std::nullopt});
  if (!needs_check) return;
  clock_checks_.post([this, came_us] {
    witnesses_.clear(came_us, *agreed_.cluster(), network_);
    tick();
  });
}

bool TokenGate::may_pass(const Waiting& one) const {
  return (!one.check_us || (witnesses_.has_cleared(*one.check_us) && !agreed_.is_in_doubt())) &&
         agreed_.accepts(one.call->secret);
}

// The callback runs on the network's thread.
void TokenGate::tick() {
  if (waiting_bytes_ > 0)
    network_.call(self_, find_leader_request().SerializeAsString(), {}, [this](const Reply&) { release(); });
}

void TokenGate::release() {
  while (!waiting_.empty() && (agreed_.is_current() || steady_ms() > waiting_.front().deadline_ms)) {
    // The network is about to close a connection whose token has ended, and its caller then tries again with
    // the new one. A refusal would pass for a fault of this node.
    const Waiting& next = waiting_.front();
    const bool passes = may_pass(next) && !next.call->connection.expired();
    if (!passes && steady_ms() <= next.deadline_ms && !next.call->connection.expired()) return;
    const Waiting first = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_bytes_ -= first.bytes;
    passes ? first.serve() : refuse(*first.call);
  }
}

void TokenGate::refuse(Incoming& call) const {
  call.refuse({Fault::kUnreachable, agreed_.is_current() && !agreed_.accepts(call.secret)
                                        ? "the caller's token has ended"
                                        : kNoLeaseMessage});
}

}  // namespace prefixsort
