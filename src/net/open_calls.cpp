#include "net/open_calls.h"

#include <utility>

#include "base/log.h"

namespace prefixsort {
namespace {

void complete(OpenCalls::Call& call) {
  call.timer.reset();
  const Network::Callback done = std::exchange(call.done, nullptr);
  if (!done) return;
  try {
    done(std::move(call.reply));
  } catch (const std::exception& error) {
    log("callback_failed", "handling a reply failed: {}", error.what());
  }
}

}  // namespace

uint64_t OpenCalls::add(Charge charge, Network::Callback done) {
  calls_.emplace_hint(calls_.end(), next_number_, Call{charge, std::move(done)});
  return next_number_++;
}

void OpenCalls::set_timeout(uint64_t number, boost::asio::io_context& io, int64_t timeout_ms,
                            std::function<void()> expire) {
  auto& timer = calls_.at(number).timer;
  timer = std::make_unique<boost::asio::steady_timer>(io, std::chrono::milliseconds(timeout_ms));
  timer->async_wait([expire = std::move(expire)](boost::system::error_code cancelled) {
    if (!cancelled) expire();
  });
}

OpenCalls::Call* OpenCalls::find(uint64_t number) {
  const auto found = calls_.find(number);
  return found == calls_.end() ? nullptr : &found->second;
}

std::vector<uint64_t> OpenCalls::numbers() const {
  std::vector<uint64_t> all;
  for (const auto& [number, call] : calls_) all.push_back(number);
  return all;
}

void OpenCalls::finish(uint64_t number, Peer from, uint8_t fault, std::string body) {
  auto entry = calls_.extract(number);
  if (!entry) return;
  Reply& reply = entry.mapped().reply;
  reply.from = from;
  if (fault == 0) {
    reply.body = std::move(body);
  } else {
    reply.error.emplace(static_cast<Fault>(fault), body);
  }
  complete(entry.mapped());
}

void OpenCalls::give_up(uint64_t number, const Error& error, Outage outage) {
  Call* call = find(number);
  if (call == nullptr) return;
  call->reply.error = error;
  call->reply.outage = outage;
  complete(*call);
}

void OpenCalls::fail_all(const Error& error, Outage outage) {
  for (auto& [number, call] : std::exchange(calls_, {})) {
    call.reply.error = error;
    call.reply.outage = outage;
    complete(call);
  }
}

}  // namespace prefixsort
