#include "protocol/bundles.h"

#include <algorithm>

namespace prefixsort {

void Bundles::take(const pb::Request& request, Respond respond, const Serve& serve) {
  const pb::Bundle& bundle = request.bundle();
  const Number number(request.epoch(), bundle.continues() != 0 ? bundle.continues() : request.serial());
  Lock lock(mutex_);
  if (!bundle.requests().empty()) open_[number] = {.running = bundle.requests_size()};
  const auto found = open_.find(number);
  if (found == open_.end()) fail(Fault::kUnreachable, "the node has restarted, or forgotten the commands");
  found->second.respond = std::move(respond);
  if (found->second.running == 0) return reply(std::move(lock), number);
  lock.unlock();
  for (int position = 0; position < bundle.requests_size(); ++position)
    serve(bundle.requests(position), std::bind_front(&Bundles::end, this, number, position));
}

void Bundles::end(Number number, int position, Reply reply) {
  Lock lock(mutex_);
  const auto found = open_.find(number);
  if (found == open_.end()) return;
  Open& open = found->second;
  pb::BundleAnswers::Answer& answer = *open.answers.add_answers();
  answer.set_position(position);
  if (reply.error) answer.set_fault(static_cast<uint32_t>(reply.error->fault()));
  answer.set_body(reply.error ? reply.error->what() : std::move(reply.body));
  open.quiet_since_ms.reset();
  if (--open.running == 0 && open.respond) this->reply(std::move(lock), number);
}

// Replying wakes the network's thread, which may need the lock.
void Bundles::reply(Lock lock, Number number) {
  Open& open = open_.at(number);
  const Open ended = std::exchange(open, {.running = open.running});
  if (ended.running == 0) open_.erase(number);
  lock.unlock();
  ended.respond({.body = ended.answers.SerializeAsString()});
}

void Bundles::reply_if_stalled(int64_t now_ms, int64_t stall_ms) {
  Lock lock(mutex_);
  for (auto& [number, open] : open_) {
    if (!open.respond || open.answers.answers().empty()) continue;
    open.quiet_since_ms = open.quiet_since_ms.value_or(now_ms);
    // A check that has passed says nothing, and frees nothing.
    constexpr int64_t kPatienceWithChecks = 16;
    const bool has_news =
        std::ranges::any_of(open.answers.answers(), [](const auto& one) { return !one.body().empty(); });
    if (now_ms - *open.quiet_since_ms < stall_ms * (has_news ? 1 : kPatienceWithChecks)) continue;
    reply(std::move(lock), number);
    return reply_if_stalled(now_ms, stall_ms);
  }
}

void Bundles::drop_all(const Reply& reply) {
  Lock lock(mutex_);
  const auto dropped = std::exchange(open_, {});
  lock.unlock();
  for (const auto& [number, open] : dropped) {
    if (open.respond) open.respond(reply);
  }
}

}  // namespace prefixsort
