#include "client/reading/pin.h"

#include "base/disk_call.h"
#include "base/haste.h"
#include "base/pause.h"
#include "client/cluster_client.h"
#include "protocol/timing.h"

namespace prefixsort {

Pin::Pin(ClusterClient& client, uint64_t job, Use use) : lost_(client.pins().add(job, use)) {}

std::shared_ptr<const std::atomic<bool>> PinRenewer::add(uint64_t job, Pin::Use use) {
  const std::lock_guard lock(mutex_);
  if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  auto lost = pins_[{job, use}].lock();
  if (!lost) pins_[{job, use}] = lost = std::make_shared<std::atomic<bool>>(false);
  return lost;
}

void PinRenewer::run(const std::stop_token& stop) {
  while (pause_unless_stopped(stop, hastened(kPinRenewalMs))) {
    std::unique_lock lock(mutex_);
    std::erase_if(pins_, [](const auto& pin) { return pin.second.expired(); });
    const auto pins = pins_;
    lock.unlock();
    for (const auto& [held, pin] : pins) {
      const auto [job, use] = held;
      if (use == Pin::Use::kLoad && hang_watch().hangs(Storage::kOwn)) continue;
      if (const auto lost = pin.lock(); lost && !*lost) renew(job, *lost, stop);
    }
  }
}

void PinRenewer::renew(uint64_t job, std::atomic<bool>& lost, const std::stop_token& stop) {
  const auto check = [&] {
    if (stop.stop_requested()) fail(Fault::kCancelled, "the client is closing");
  };
  pb::Request request;
  request.set_pin(job);
  try {
    client_.ask(request, {.check = check});
  } catch (const Error& error) {
    lost = error.fault() == Fault::kMissing;
  }
}

}  // namespace prefixsort
