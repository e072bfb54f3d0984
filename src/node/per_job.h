#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <span>

namespace prefixsort {

// Something that a node keeps for each running job, and drops when the job ends. Thread-safe.
template <typename Value>
class PerJob {
 public:
  struct Locked {
    std::mutex mutex;
    Value value;
  };

  std::shared_ptr<Locked> of(uint64_t job) {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<Locked>& found = values_[job];
    if (!found) found = std::make_shared<Locked>();
    return found;
  }
  bool has(uint64_t job) {
    const std::lock_guard lock(mutex_);
    return values_.contains(job);
  }
  void forget(uint64_t job) {
    const std::lock_guard lock(mutex_);
    values_.erase(job);
  }
  void forget_all_but(std::span<const uint64_t> jobs) {
    const std::lock_guard lock(mutex_);
    std::erase_if(values_, [&](const auto& entry) { return std::ranges::count(jobs, entry.first) == 0; });
  }

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<Locked>> values_;
};

}  // namespace prefixsort
