#include "node/command_log.h"

namespace prefixsort {

class CommandLog::Running final : public Incoming {
 public:
  Running(CommandLog& orders, Number number, const Incoming& call)
      : Incoming(call), orders_(orders), number_(std::move(number)) {}
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;
  ~Running() override { refuse({Fault::kFailed, "the node dropped the command unanswered"}); }

  void answer(std::string text) override { orders_.end(number_, std::move(text), std::nullopt); }
  void refuse(const Error& error) override { orders_.end(number_, {}, error); }

 private:
  CommandLog& orders_;
  Number number_;
};

std::shared_ptr<Incoming> CommandLog::admit(const pb::Request& request,
                                            const std::shared_ptr<Incoming>& call) {
  if (request.serial() == 0) return call;
  const Number number(request.epoch(), request.serial());
  const std::lock_guard lock(mutex_);
  if (const auto found = orders_.find(number); found != orders_.end()) {
    Order& order = found->second;
    if (!order.call) reply(order, *call);
    // The first may also be the last to arrive.
    if (order.call && request.has_repeated_for()) order.call = call;
    return nullptr;
  }
  if (request.has_repeated_for() && (request.repeated_for() != self_.incarnation || number <= forgotten_))
    fail(Fault::kUnreachable, "the node has restarted, or forgotten the command");
  orders_[number].call = call;
  return std::make_shared<Running>(*this, number, *call);
}

void CommandLog::reply(const Order& order, Incoming& call) {
  if (order.error) return call.refuse(*order.error);
  call.answer(order.body);
}

void CommandLog::end(Number number, std::string body, std::optional<Error> error) {
  constexpr size_t kEndedKept = 256;
  std::unique_lock lock(mutex_);
  const auto found = orders_.find(number);
  if (found == orders_.end() || !found->second.call) return;
  Order& order = found->second;
  order.body = std::move(body);
  order.error = std::move(error);
  const Order ended = order;
  order.call = nullptr;
  ended_.push_back(number);
  if (ended_.size() > kEndedKept) {
    forgotten_ = std::max(forgotten_, ended_.front());
    orders_.erase(ended_.front());
    ended_.pop_front();
  }
  lock.unlock();  // as in Attempts::finish
  reply(ended, *ended.call);
}

}  // namespace prefixsort
