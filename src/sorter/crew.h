#pragma once

#include <atomic>
#include <exception>
#include <functional>

namespace prefixsort {

// Runs one function on several threads, the caller's among them.
class Crew {
 public:
  // Returns when all have ended, and rethrows the first failure.
  void run(size_t threads, const std::function<void()>& work);
  // Whether some thread has failed, so that the others should stop.
  bool has_failed() const { return failed_; }

 private:
  void keep_failure();

  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
};

}  // namespace prefixsort
