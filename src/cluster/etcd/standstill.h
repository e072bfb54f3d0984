#pragma once

#include <cstdint>

namespace prefixsort {

// Tells a member of etcd that cannot follow the others from one that is merely late.
class Standstill {
 public:
  // The member serves, or has taken an entry.
  void end() { looks_ = 0; }
  // It has done neither, though it runs and most members serve. A look that shows neither this nor the
  // opposite, as when an answer is late, is left out. Returns whether the member is stuck.
  bool goes_on(int64_t now_ms, bool is_catching_up = false) {
    if (looks_++ == 0) first_look_ms_ = now_ms;
    return looks_ >= kLeastLooks && now_ms - first_look_ms_ > (is_catching_up ? kCatchingUpMs : kStuckMs);
  }

 private:
  static constexpr int64_t kStuckMs = 15'000;
  // etcd's leader repeats its first message, of up to 1 MB, at each heartbeat until it is answered, and all
  // further entries wait behind the repeats. At 1 Mbit/s that takes over ten minutes.
  static constexpr int64_t kCatchingUpMs = 30 * 60'000;
  // A cut or a pause between two looks shows nothing.
  static constexpr int kLeastLooks = 3;

  int looks_ = 0;
  int64_t first_look_ms_ = 0;
};

}  // namespace prefixsort
