#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "net/network.h"
#include "protocol/window_size.h"

namespace prefixsort {

// Limits the bytes of the packets that one node has asked for, over all its ranges. Left to TCP, a dozen
// origins answer at once, overflow the queue in front of the link, and a third of all bytes is sent twice.
// The lowest rank goes first, which also keeps ranges from moving in step and leaving the link idle
// together. Thread-safe, and must outlive its calls.
class CallWindow {
 public:
  struct Priority {
    uint64_t rank = 0;
    int kind = 0;  // as for WindowSize
  };
  struct Call {
    NodeId peer = kNoNode;
    std::string request;
    CallOptions options;
    Network::Callback done;
    std::weak_ptr<const void> wanted;  // a call that still waits when this expires is dropped
  };

  CallWindow(Network& network, size_t most_calls) : network_(network), most_calls_(most_calls) {}

  void start(Priority turn, Call call);
  // Starts what there is room for. Call it now and then while waiting, since stuck calls lapse with time.
  void pump();
  void note_held(int64_t held_ms);
  bool links_are_busy();

 private:
  struct Open {
    int64_t started_ms = 0;
    NodeId peer = kNoNode;
    int kind = 0;
    double expected_bytes = 0;
  };
  using Waiting = std::multimap<uint64_t, std::pair<int, Call>>;  // by rank, with their kinds

  bool has_room() const;
  Waiting::iterator choose();
  void close(uint64_t number);
  void finish(uint64_t number, const Open& call, const Reply& reply);

  Network& network_;
  size_t most_calls_;
  std::mutex mutex_;
  Waiting waiting_;
  std::map<uint64_t, Open> open_;  // oldest first
  std::map<NodeId, size_t> open_by_peer_;
  uint64_t started_calls_ = 0;
  double open_bytes_ = 0;
  WindowSize size_;
};

}  // namespace prefixsort
