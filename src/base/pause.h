#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace prefixsort {

// Sleeps, but returns false as soon as the thread is told to stop.
inline bool pause_unless_stopped(const std::stop_token& stop, int64_t duration_ms) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, std::chrono::milliseconds(duration_ms),
                                                 [&] { return stop.stop_requested(); });
}

}  // namespace prefixsort
