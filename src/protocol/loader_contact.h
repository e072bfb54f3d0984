#pragma once

#include <memory>

#include "protocol/timing.h"

namespace prefixsort {

// What a node knows of a client that loads, and calls it every kPinRenewalMs. A killed client's connection
// closes at once. One that is only silent may be paused or cut off.
struct LoaderContact {
  // Call it often.
  void look(int64_t now_ms) {
    // Later than this, it may be this end that has given the connection up.
    if (now_ms - heard_ms < kPinMs - kPinRenewalMs) has_hung_up = connection.expired();
  }

  std::weak_ptr<const void> connection;
  int64_t heard_ms = 0;
  bool has_hung_up = false;
};

}  // namespace prefixsort
