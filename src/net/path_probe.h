#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>

#include "net/socket.h"

namespace prefixsort {

// Tells a dead path from a crowded one. After a few lost packets TCP waits for seconds, so a silent
// connection proves little. This opens new ones, and sends nothing on them. The peer's kernel answers, so a
// paused process still counts as reachable.
class PathProbe : public std::enable_shared_from_this<PathProbe> {
 public:
  using Done = std::function<void(bool reachable)>;

  struct Pace {
    int64_t first_gap_ms = 0;  // between the first few connects
    int64_t limit_ms = 0;      // of all
  };

  // Calls `done` once and later, unless the probe is destroyed first.
  static std::shared_ptr<PathProbe> start(boost::asio::io_context& io, const Endpoint& endpoint, Pace pace,
                                          Done done);
  // Whether two connects have gone unanswered, as on a link that loses most packets.
  bool is_failing() const;

 private:
  PathProbe(boost::asio::io_context& io, Endpoint endpoint, Pace pace, Done done);
  void knock();
  void knock_after(int64_t wait_ms);
  void finish(bool reachable);

  Endpoint endpoint_;
  Pace pace_;
  Done done_;
  boost::asio::steady_timer timer_;
  std::list<Socket> knocks_;
  size_t answers_ = 0;
};

}  // namespace prefixsort
