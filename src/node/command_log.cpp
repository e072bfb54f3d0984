#include "node/command_log.h"

namespace prefixsort {

std::shared_ptr<Incoming> CommandLog::admit(const pb::Request& request,
                                            const std::shared_ptr<Incoming>& call) {
  if (request.serial() == 0) return call;
  const Number number(request.epoch(), request.serial());
  const std::lock_guard lock(mutex_);
  if (const auto found = orders_.find(number); found != orders_.end()) {
    Order& order = found->second;
    if (!order.call) call->pass_on(order.reply);
    // The first may also be the last to arrive.
    if (order.call && request.has_repeated_for()) order.call = call;
    return nullptr;
  }
  if (request.has_repeated_for() && (request.repeated_for() != self_.incarnation || number <= forgotten_))
    fail(Fault::kUnreachable, "the node has restarted, or forgotten the command");
  orders_[number].call = call;
  return make_incoming(call->from, call->charge, call->connection,
                       std::bind_front(&CommandLog::end, this, number));
}

void CommandLog::end(Number number, Reply reply) {
  constexpr size_t kEndedKept = 256;
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Incoming> call = std::exchange(orders_.at(number), {nullptr, reply}).call;
  ended_.push_back(number);
  if (ended_.size() > kEndedKept) {
    forgotten_ = std::max(forgotten_, ended_.front());
    orders_.erase(ended_.front());
    ended_.pop_front();
  }
  lock.unlock();  // as in Tasks::finish_attempt
  call->pass_on(std::move(reply));
}

}  // namespace prefixsort
