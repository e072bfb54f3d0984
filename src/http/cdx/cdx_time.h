#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "client/reading/key_bounds.h"

namespace prefixsort {

constexpr size_t kSecondsDigits = 14;  // of YYYYMMDDhhmmss

// As in pywb, a short timestamp stands for its last second, and a number out of range for the nearest.
int64_t unix_ms_of(std::string_view timestamp);

// The times whose distance from a centre is from `least_ms` to `most_ms`.
struct TimeRing {
  int64_t centre_ms = 0;
  int64_t least_ms = 0;
  int64_t most_ms = INT64_MAX;

  bool meets(int64_t first_ms, int64_t last_ms) const;
};

// Bounds, in order and apart, around all lines that start with `prefix` and then a timestamp within the ring.
// Odd timestamps sort away from their times, as "2014" does from 20141231235959, so each side may take
// several.
std::vector<KeyBounds> bounds_of_ring(const std::string& prefix, const TimeRing& ring);

}  // namespace prefixsort
