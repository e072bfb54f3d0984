#include "protocol/calls.h"

namespace prefixsort {

constexpr int64_t kCheckEveryMs = 100;

void Calls::start(size_t tag, NodeId peer, const pb::Request& request, CallOptions options) {
  ++in_flight_;
  network_.call(peer, request.SerializeAsString(), options, [inbox = inbox_, tag](Reply reply) {
    if (inbox->observe) inbox->observe(reply);
    {
      const std::lock_guard lock(inbox->mutex);
      inbox->replies.push_back({tag, std::move(reply)});
    }
    inbox->arrived.notify_one();
  });
}

Calls::Finished Calls::next() {
  invariant(in_flight_ > 0, "a call is in flight");
  for (;;) {
    if (std::optional<Finished> finished = next_within(kCheckEveryMs)) return std::move(*finished);
  }
}

std::optional<Calls::Finished> Calls::next_within(int64_t wait_ms) {
  const auto has_reply = [&] { return !inbox_->replies.empty(); };
  do {
    check_();
    std::unique_lock lock(inbox_->mutex);
    const std::chrono::milliseconds turn(std::min(wait_ms, kCheckEveryMs));
    if (inbox_->arrived.wait_for(lock, turn, has_reply)) {
      Finished finished = std::move(inbox_->replies.front());
      inbox_->replies.pop_front();
      --in_flight_;
      return finished;
    }
    wait_ms -= kCheckEveryMs;
  } while (wait_ms > 0);
  return std::nullopt;
}

Calls::Finished Calls::next_success() {
  Finished finished = next();
  if (finished.reply.error) throw Error(*finished.reply.error);
  return finished;
}

}  // namespace prefixsort
