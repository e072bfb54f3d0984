#pragma once

#include <functional>
#include <mutex>

#include "protocol/calls.h"

namespace prefixsort {

// Lets a node learn that the load it works on was cancelled, or lost its client. The leader does not know
// who works on a load, so the node asks. While there is no leader the work goes on. Thread-safe.
class LoadWatch {
 public:
  LoadWatch(Network& network, uint64_t job, std::function<NodeId()> leader, int64_t period_ms);

  // Never waits. Throws kCancelled once the load is known to have ended.
  void check();

 private:
  uint64_t job_;
  std::function<NodeId()> leader_;
  int64_t period_ms_;
  std::mutex mutex_;
  Calls calls_;
  int64_t next_ask_ms_;
  std::optional<std::string> ending_;
};

}  // namespace prefixsort
