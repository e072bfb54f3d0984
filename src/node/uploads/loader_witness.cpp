#include "node/uploads/loader_witness.h"

#include <utility>

#include "base/clock.h"

namespace prefixsort {

void LoaderWitness::hear(const pb::ShowLoader& request, const Incoming& call) {
  const std::lock_guard lock(mutex_);
  loaders_[request.job()] = {{call.connection, steady_ms()}, request.patience_ms()};
}

void LoaderWitness::look() {
  const std::lock_guard lock(mutex_);
  const int64_t now_ms = steady_ms();
  for (auto& [job, loader] : loaders_) loader.contact.look(now_ms);
  std::erase_if(loaders_, [&](const auto& entry) {
    const auto& [contact, patience_ms] = entry.second;
    const int64_t silent_ms = now_ms - contact.heard_ms;
    return silent_ms > 2 * kPinMs && (contact.has_hung_up || std::cmp_greater(silent_ms, patience_ms));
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
