#pragma once

#include <boost/asio/ip/address.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <unordered_map>

namespace prefixsort {

// How many bytes a process may have on their way, over one Throttle's connections: what its link delivers in
// half a second. More would only wait in the link's queue, and leases and heartbeats behind them. Less would
// leave it idle while acknowledgements wait behind what the node receives: see exchange/owner/window_size.h.
// Processes that share a link each take their own share's worth, so the wait does not grow with their number.
class SendWindow {
 public:
  static constexpr int64_t kQueueMs = 500;

  // So much has been acknowledged since the last look, and so much still waits for the link.
  void note(uint64_t acknowledged_bytes, uint64_t waiting_bytes, int64_t passed_ms, int64_t round_trip_ms);
  uint64_t bytes() const { return bytes_; }

 private:
  // Small at first: a job's opening handshakes pass uncounted, and already fill much of a thin link's queue.
  uint64_t bytes_ = 16 << 10;
  // A connection that was made through a full queue takes that for distance, so the shortest counts.
  static constexpr int64_t kLongestRoundTripMs = 300;
  struct {
    int64_t round_trip_ms = kLongestRoundTripMs;
    int64_t ms = 0;
    uint64_t bytes = 0;
    uint64_t waited_byte_ms = 0;  // the bytes under way, summed over time
  } period_;
};

// The same, while look-ups share the links (short_queues.h): what the link delivers in 2 ms and two round
// trips. It follows each look, so a fast link is full again within some tens of them.
class ShortWindow {
 public:
  // For a look at which writers were waiting for this window.
  void note(uint64_t acknowledged_bytes, uint64_t queued_bytes, int64_t passed_ms);
  void note_connection(int64_t round_trip_ms, uint64_t segment_bytes);
  uint64_t bytes() const { return std::max({bytes_, kLeastBytes, 4 * segment_bytes_}); }
  // Small pieces to several peers in turn also keep the queues short that lie in front of those.
  uint64_t piece_bytes() const { return bytes() / kPieces; }
  // A peer may delay its acknowledgement of so much.
  uint64_t segment_bytes() const { return segment_bytes_; }

  static constexpr uint64_t kPieces = 3;

 private:
  static constexpr uint64_t kLeastBytes = 16 << 10;
  uint64_t bytes_ = 0;
  uint64_t segment_bytes_ = 0;
  int64_t round_trip_ms_ = SendWindow::kQueueMs;  // the shortest
};

// Holds large writes back while the SendWindow is full. The kernel does not announce acknowledgements, so
// this looks at the sockets that have bytes under way. It runs on the network's thread.
class Throttle {
 public:
  // Writes of up to a packet pass uncounted.
  static constexpr size_t kSmallBytes = 1400;

  explicit Throttle(boost::asio::io_context& io, bool carries_jobs = true)
      : carries_jobs_(carries_jobs), timer_(io) {}

  // How much the socket may be given now.
  size_t room(int socket) const;
  void note_written(int socket, size_t bytes, int64_t round_trip_ms);
  struct Writer {
    int socket = -1;
    bool is_urgent = false;
    std::function<void()> resume;
  };
  // Resumes it once there may be room. Those who wait take turns, the urgent ones first: on a thin link, one
  // turn of all peers' keys takes longer than a lease lasts.
  void wait(Writer writer);
  void hurry(int socket);  // makes it urgent, if it waits
  // Before the socket is closed.
  void forget(int socket);
  // Whether it has had nothing to do for a long while. Only then may it be destroyed before its thread ends.
  bool is_unused() const;

 private:
  struct Flight {
    int64_t round_trip_ms = 0;
    int64_t moved_ms = 0;
    // One write at a time is timed: when it was made, and how much must still arrive.
    int64_t timed_ms = 0;
    uint64_t timed_bytes = 0;
    int64_t written_ms = 0;  // of its latest write
    uint64_t bytes = 0;
    bool stuck = false;
  };

  void plan_look();
  void look();
  void follow_flights(int64_t now_ms);

  bool carries_jobs_;
  std::optional<ShortWindow> short_;
  SendWindow window_;
  uint64_t room_ = window_.bytes();
  std::unordered_map<int, Flight> flights_;  // by socket
  std::deque<Writer> waiting_;
  boost::asio::steady_timer timer_;
  unsigned open_waits_ = 0;  // of the timer
  int64_t looked_ms_ = 0;
  int64_t next_look_ms_ = INT64_MAX;
  int64_t moved_ms_ = 0;   // when any flight last did
  int64_t passed_ms_ = 0;  // of the latest timed write that has arrived
};

// A process cannot tell a queue at its own link from one at its peer's. Nodes have like links, so they share
// one Throttle. A client may be anywhere, so each host of clients has its own, and a slow one holds up nobody
// else.
class Throttles {
 public:
  using ClientHost = std::optional<boost::asio::ip::address>;  // none for a node

  explicit Throttles(boost::asio::io_context& io) : io_(io) {}
  Throttle& of(const ClientHost& host);

 private:
  boost::asio::io_context& io_;
  std::map<ClientHost, Throttle> by_host_;
};

}  // namespace prefixsort
