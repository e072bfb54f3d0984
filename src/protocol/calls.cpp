#include "protocol/calls.h"

namespace prefixsort {

void Calls::start(size_t tag, NodeId peer, const pb::Request& request, CallOptions options) {
  ++in_flight_;
  network_.call(peer, request.SerializeAsString(), options, [inbox = inbox_, tag](Reply reply) {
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
    check_();
    std::unique_lock lock(inbox_->mutex);
    const auto has_reply = [&] { return !inbox_->replies.empty(); };
    if (!inbox_->arrived.wait_for(lock, std::chrono::milliseconds(100), has_reply)) continue;
    Finished finished = std::move(inbox_->replies.front());
    inbox_->replies.pop_front();
    --in_flight_;
    return finished;
  }
}

Calls::Finished Calls::next_success() {
  Finished finished = next();
  if (finished.reply.error) throw Error(*finished.reply.error);
  return finished;
}

}  // namespace prefixsort
