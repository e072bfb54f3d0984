#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace prefixsort {

// A wait of the background work. For stress tests, PREFIXSORT_HASTE=N divides it by N, so that work which
// would meet once a month meets in seconds. Never set it elsewhere: slow readers lose their versions. See
// journal/stored-copies.md.
inline int64_t hastened(int64_t wait_ms) {
  static const char* const setting =
      std::getenv("PREFIXSORT_HASTE");  // NOLINT(concurrency-mt-unsafe): never set
  static const int64_t divisor = setting != nullptr ? std::max(1L, std::strtol(setting, nullptr, 10)) : 1;
  return wait_ms / divisor;
}

}  // namespace prefixsort
