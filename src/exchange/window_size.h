#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

namespace prefixsort {

// Learns from replies how much a node may ask for at once: enough to fill its link, and too little to
// overflow the queue in front of it.
class WindowSize {
 public:
  // A call that has been open for this long is at a stuck node, and no burden to the link.
  static constexpr int64_t kLapseMs = 600;

  // What the replies to all open calls may be expected to add up to.
  double bytes() const;
  // Whether replies queue for links, by how slowly each crosses the network. At first they do not.
  bool links_are_busy() const;

  // Calls of one kind get replies of about one size.
  double expected_bytes(int kind) const;

  void note_reply(int kind, size_t reply_bytes);
  // `held_ms` is how long the call waited, and was worked on, at the other end.
  void note_call(size_t reply_bytes, int64_t held_ms, int64_t started_ms, int64_t now_ms);

 private:
  int64_t round_trip_ms_ = -1;       // the shortest seen
  double peak_bytes_per_ms_ = 2500;  // of late; at first 20 Mbit/s
  int64_t period_start_ms_ = 0;
  double period_bytes_ = 0;
  // Running means over the last few dozen replies.
  std::map<int, double> reply_bytes_;  // by kind
  double any_reply_bytes_ = 0;
  double took_ms_ = 0;
  double held_ms_ = 0;
};

}  // namespace prefixsort
