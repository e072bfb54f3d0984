#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

namespace prefixsort {

// Runs the seeds from 0 up to `end`. PREFIXSORT_SEEDS=FIRST-END runs others: one, to repeat a failure, or
// thousands, after a change to the leader. Those find rarer bugs, but take too long for every run. See
// journal/real-leader-in-simulation.md.
inline void for_each_seed(uint64_t end, const std::function<void(uint64_t)>& run) {
  uint64_t seed = 0;
  if (const char* seeds = std::getenv("PREFIXSORT_SEEDS")) {
    seed = std::stoull(seeds);
    end = std::stoull(std::string(seeds).substr(std::string(seeds).find('-') + 1));
  }
  for (; seed < end; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run(seed);
  }
}

}  // namespace prefixsort
