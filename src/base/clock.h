#pragma once

#include <chrono>
#include <cstdint>

namespace prefixsort {

// Milliseconds on a clock that never jumps. Decision logic takes the time as an argument instead.
inline int64_t steady_ms() {
  using namespace std::chrono;
  return duration_cast<milliseconds>(steady_clock::now().time_since_epoch()).count();
}

inline int64_t steady_us() {
  using namespace std::chrono;
  return duration_cast<microseconds>(steady_clock::now().time_since_epoch()).count();
}

// Milliseconds since 1970, for people only: no promise rests on it.
inline int64_t unix_ms() {
  using namespace std::chrono;
  return duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count();
}

}  // namespace prefixsort
