#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "net/network.h"

namespace prefixsort {

// Limits the calls for packets that one node has open, over all its ranges. Left to TCP, a dozen origins
// answer at once, overflow the queue in front of the link, and a third of all bytes is sent twice.
// The lowest rank goes first, which also keeps ranges from moving in step and leaving the link idle
// together. Thread-safe, and must outlive its calls.
class CallWindow {
 public:
  struct Call {
    NodeId peer = kNoNode;
    std::string request;
    CallOptions options;
    Network::Callback done;
    std::weak_ptr<const void> wanted;  // a call that still waits when this expires is dropped
  };

  explicit CallWindow(Network& network) : network_(network) {}

  void start(uint64_t rank, Call call);
  // Starts what there is room for. Call it now and then while waiting, since stuck calls lapse with time.
  void pump();

 private:
  void finish(int64_t started_ms, bool answered);

  Network& network_;
  std::mutex mutex_;
  std::multimap<uint64_t, Call> waiting_;
  std::multiset<int64_t> open_;  // when each started
  int64_t round_trip_ms_ = -1;   // the shortest seen
};

}  // namespace prefixsort
