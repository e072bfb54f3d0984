#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

namespace prefixsort {

// How one node's look-ups have gone since it started. Thread-safe.
struct LookupStatistics {
  static constexpr auto kBucketsUs = std::to_array<uint64_t>(
      {1'000, 2'500, 5'000, 10'000, 25'000, 50'000, 100'000, 250'000, 1'000'000, 10'000'000});

  void add(uint64_t us) {
    ++counts[static_cast<size_t>(std::ranges::lower_bound(kBucketsUs, us) - kBucketsUs.begin())];
    total_us += us;
  }

  std::array<std::atomic<uint64_t>, kBucketsUs.size() + 1> counts{};  // the last is of all slower ones
  std::atomic<uint64_t> total_us = 0;
  std::atomic<uint64_t> errors = 0;  // that were not the client's mistake
};

}  // namespace prefixsort
