#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>

#include "net/socket.h"

namespace prefixsort {

// Tells a dead path from a crowded one. After a few lost packets TCP waits for seconds, so a silent
// connection proves little. This opens new ones at a steady pace, and sends nothing on them. The peer's
// kernel answers, so a paused process still counts as reachable.
class PathProbe : public std::enable_shared_from_this<PathProbe> {
 public:
  using Done = std::function<void(bool reachable)>;

  // Calls `done` once and later, unless the probe is destroyed first.
  static std::shared_ptr<PathProbe> start(boost::asio::io_context& io, const Endpoint& endpoint,
                                          int64_t limit_ms, Done done);

 private:
  PathProbe(boost::asio::io_context& io, Endpoint endpoint, int64_t limit_ms, Done done);
  void knock();
  void knock_after(int64_t wait_ms);
  void finish(bool reachable);

  Endpoint endpoint_;
  int64_t gap_ms_;
  Done done_;
  boost::asio::steady_timer timer_;
  std::list<Socket> knocks_;
};

}  // namespace prefixsort
