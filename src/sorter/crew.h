#pragma once

#include <atomic>
#include <exception>
#include <functional>

namespace prefixsort {

// Runs one function on several threads, the caller's among them.
class Crew {
 public:
  // `on_failure` is called once, to wake threads that wait for the one that failed.
  explicit Crew(std::function<void()> on_failure = [] {}) : on_failure_(std::move(on_failure)) {}

  // Returns when all have ended, and rethrows the first failure.
  void run(size_t threads, const std::function<void()>& work);
  // Does tasks 0 to `tasks` - 1, each on whichever thread is free, until one fails.
  void share(size_t tasks, size_t threads, const std::function<void(size_t)>& task);
  // Whether some thread has failed, so that the others should stop.
  bool has_failed() const { return failed_; }

 private:
  void keep_failure();

  std::function<void()> on_failure_;
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
};

}  // namespace prefixsort
