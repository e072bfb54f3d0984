#include "node/serving/output_workers.h"

#include <algorithm>

#include "base/disk_call.h"

namespace prefixsort {

OutputWorkers::OutputWorkers(const std::vector<Path>& roots, unsigned slots) : slots_(slots) {
  constexpr int kNiceness = 19;  // jobs get the cores first
  // The first two are for roots that are added later or spelled otherwise, as through a link.
  std::vector<std::string> starts = {"", "/"};
  for (const Path& root : roots) starts.push_back(root / "");
  for (const std::string& start : starts) pools_.try_emplace(start, slots + 1, kNiceness);
}

void OutputWorkers::post(const std::string& path, bool takes_slot, std::function<void()> work) {
  const auto pool =
      std::ranges::find_if(pools_, [&](const auto& one) { return path.starts_with(one.first); });
  pool->second.post(std::move(work), Workers::Urgency::kOrdinary, takes_slot ? "slot" : "");
}

std::shared_ptr<void> OutputWorkers::take_slot(const std::function<void()>& check) {
  std::unique_lock lock(mutex_);
  while (taken_ >= slots_ + (hang_watch().hangs(Storage::kOutput) ? 1 : 0)) {
    check();
    freed_.wait_for(lock, std::chrono::seconds(1));
  }
  ++taken_;
  lock.unlock();
  return {nullptr, [this](void*) {
            const std::lock_guard freeing(mutex_);
            --taken_;
            freed_.notify_all();
          }};
}

}  // namespace prefixsort
