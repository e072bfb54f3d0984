#include "node/uploads/loader_witness.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "net/keep_probing.h"

namespace prefixsort {
namespace {

constexpr int64_t kMemoryMs = 2 * kPinMs;
// A client that was cut off has dropped its connection too, but dials again once the cut has healed.
constexpr int64_t kReturnMs = 3 * kPinRenewalMs;

}  // namespace

void LoaderWitness::hear(const pb::ShowLoader& request, const Incoming& call) {
  const uint64_t kept_ms = std::clamp<uint64_t>(request.patience_ms(), kMemoryMs, INT64_MAX);
  keep_probing(call, kept_ms + kPinMs);
  const std::lock_guard lock(mutex_);
  loaders_[request.job()] = {{call.connection, steady_ms()}, kept_ms, steady_ms()};
}

void LoaderWitness::look() {
  const std::lock_guard lock(mutex_);
  const int64_t now_ms = steady_ms();
  for (auto& [job, loader] : loaders_) {
    loader.contact.look(now_ms);
    if (!loader.contact.connection.expired()) loader.last_open_ms = now_ms;
    loader.contact.has_hung_up |= now_ms - loader.last_open_ms > kReturnMs;
  }
  std::erase_if(loaders_, [&](const auto& entry) {
    const auto& [contact, kept_ms, last_open_ms] = entry.second;
    return now_ms - last_open_ms > kMemoryMs || std::cmp_greater(now_ms - contact.heard_ms, kept_ms);
  });
}

pb::LoaderSighting LoaderWitness::find(uint64_t job) {
  const std::lock_guard lock(mutex_);
  pb::LoaderSighting sighting;
  if (const auto found = loaders_.find(job); found != loaders_.end()) {
    sighting.set_state(found->second.contact.has_hung_up ? pb::LoaderSighting::HUNG_UP
                                                         : pb::LoaderSighting::CONNECTED);
  }
  return sighting;
}

}  // namespace prefixsort
