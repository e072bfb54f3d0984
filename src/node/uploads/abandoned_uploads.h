#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <mutex>

namespace prefixsort {

// The latest uploads that their senders gave up. Pages that were still on their way must not bring
// those files back. Thread-safe.
class AbandonedUploads {
 public:
  void add(uint64_t upload) {
    constexpr size_t kRemembered = 256;
    const std::lock_guard lock(mutex_);
    uploads_.push_back(upload);
    if (uploads_.size() > kRemembered) uploads_.pop_front();
  }

  bool contains(uint64_t upload) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::find(uploads_, upload) != uploads_.end();
  }

 private:
  mutable std::mutex mutex_;
  std::deque<uint64_t> uploads_;
};

}  // namespace prefixsort
