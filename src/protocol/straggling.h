#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace prefixsort {

// After how long another machine should race a task at shared storage, given how long its finished peers
// took. It reorders those.
inline int64_t straggling_ms(std::span<int64_t> took_ms) {
  constexpr int64_t kLeastMs = 5'000;
  constexpr int64_t kWithoutPeersMs = 30'000;
  if (took_ms.empty()) return kWithoutPeersMs;
  const auto median = took_ms.begin() + (std::ssize(took_ms) / 2);
  std::ranges::nth_element(took_ms, median);
  return std::max(kLeastMs, 4 * *median);
}

}  // namespace prefixsort
