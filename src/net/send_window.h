#pragma once

#include <cstdint>

namespace prefixsort {

// Learns how many bytes a process may have on their way, over all its connections: what its link delivers
// in half a second. More would only wait in the link's queue, and leases and heartbeats behind them. Less
// would leave it idle while acknowledgements wait behind what the node receives: see exchange/window_size.h.
// Processes that share a link each take their own share's worth, so the wait does not grow with their number.
class SendWindow {
 public:
  static constexpr int64_t kQueueMs = 500;

  struct Delivery {
    uint64_t bytes = 0;
    uint64_t waited_byte_ms = 0;  // the bytes under way, summed over time
    int64_t round_trip_ms = 0;    // with no queue
  };

  uint64_t bytes() const { return bytes_; }
  // What one connection's peer has acknowledged since the last time.
  void metadata(const Delivery& delivery, int64_t now_ms);

 private:
  uint64_t bytes_ = 64 << 10;
  int64_t noted_ms_ = 0;
  int64_t period_start_ms_ = 0;
  Delivery period_;  // with the shortest round trip
};

}  // namespace prefixsort
