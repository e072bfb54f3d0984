#include "client/pin.h"

#include <condition_variable>

namespace prefixsort {

constexpr auto kRenewEvery = std::chrono::seconds(5);

Pin::Pin(ClusterClient& client, uint64_t job)
    : client_(client), job_(job), thread_([this](const std::stop_token& stop) { renew_until(stop); }) {}

void Pin::renew_until(const std::stop_token& stop) {
  const auto stopped = [&] { return stop.stop_requested(); };
  const AskOptions options{.check = [&] {
    if (stopped()) fail(Fault::kCancelled, "the pin is released");
  }};
  pb::Request request;
  request.set_pin(job_);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any alarm;
  while (!lost_ && !alarm.wait_for(lock, stop, kRenewEvery, stopped)) {
    try {
      client_.ask(request, options);
    } catch (const Error& error) {
      lost_ = error.fault() == Fault::kMissing;
    }
  }
}

}  // namespace prefixsort
