#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

namespace prefixsort {

// Learns from replies how much a node may ask for at once: enough to fill its link, and too little to fill
// the queue in front of it. The acknowledgements of all that the node sends wait in that queue too.
class WindowSize {
 public:
  // An origin that takes longer is late.
  static constexpr int64_t kLateMs = 600;

  // What the replies to all open calls may be expected to add up to.
  double bytes() const;
  // The most to ask for in one call. On a thin link that is less than a packet.
  size_t piece_bytes() const;
  // Replies of this size keep a link full with a short queue. Larger ones collide, and leave gaps, but only
  // on links that are busy. Among many nodes calls are dearer than gaps, so more bytes are `worthwhile`.
  size_t smooth_bytes(size_t worthwhile_bytes = 0) const;
  // A call that has been open for this long waits at its origin, and is no burden to the link.
  int64_t lapse_ms() const;
  // Whether replies queue for links, by how slowly each crosses the network. At first they do not.
  bool links_are_busy() const;
  // Whether a call has met less of a queue than most.
  bool is_quick(int64_t took_ms) const;
  // Requests of one kind get replies of about one size.
  double expected_bytes(int kind) const;

  void note_reply(int kind, size_t reply_bytes) { reply_bytes_[kind].add(reply_bytes); }
  struct Call {
    size_t reply_bytes = 0;
    int64_t took_ms = 0;
    int64_t held_ms = 0;        // of that, at the other end
    int64_t round_trip_ms = 0;  // of its connection, when that was made
  };
  void note_call(const Call& call, int64_t now_ms);

 private:
  // Of the last few dozen samples.
  struct Mean {
    void add(auto sample) {
      value += (static_cast<double>(sample) - value) / (samples += samples < 32 ? 1 : 0);
    }
    double value = 0;
    int samples = 0;
  };

  double travel_ms() const;  // that a call spends in the links' queues

  int64_t round_trip_ms_ = 0;        // the shortest seen
  double peak_bytes_per_ms_ = 2500;  // of late; at first 20 Mbit/s
  int64_t period_start_ms_ = 0;
  double period_bytes_ = 0;
  std::map<int, Mean> reply_bytes_;  // by kind
  Mean call_bytes_;
  Mean took_ms_;
  Mean held_ms_;
};

}  // namespace prefixsort
