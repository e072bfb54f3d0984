#pragma once

#include <ctime>

namespace prefixsort {

// Of this thread, so that other work on the machine hardly counts.
inline double cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

}  // namespace prefixsort
