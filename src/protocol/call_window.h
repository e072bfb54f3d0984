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

  CallWindow(Network& network, size_t most_calls) : network_(network), most_calls_(most_calls) {}

  void start(uint64_t rank, Call call);
  // Starts what there is room for. Call it now and then while waiting, since stuck calls lapse with time.
  void pump();
  // For each reply: how long its request waited, and was worked on, at the other end.
  void note_held(int64_t held_ms);

 private:
  size_t width() const;
  void finish(int64_t started_ms, const Reply& reply);

  Network& network_;
  size_t most_calls_;
  std::mutex mutex_;
  std::multimap<uint64_t, Call> waiting_;
  std::multiset<int64_t> open_;  // when each started
  int64_t round_trip_ms_ = -1;   // the shortest seen
  // Running means over the last few dozen replies.
  double reply_bytes_ = 0;
  double took_ms_ = 0;
  double held_ms_ = 0;
};

}  // namespace prefixsort
