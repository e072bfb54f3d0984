#pragma once

#include "cpu_seconds.h"
#include "exchange/test_channel.h"

namespace prefixsort {

// Adds up the CPU time that origins take to answer, on all such channels.
class TimedChannel : public TestChannel {
 public:
  using TestChannel::TestChannel;
  Answer next() override {
    seconds -= cpu_seconds();
    Answer answer = TestChannel::next();
    seconds += cpu_seconds();
    return answer;
  }
  static inline double seconds = 0;
};

}  // namespace prefixsort
