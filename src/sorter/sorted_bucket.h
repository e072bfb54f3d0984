#pragma once

#include "strings/sort_keys.h"

namespace prefixsort {

// All of an input's keys between two bounds, which are at least one.
struct SortedBucket {
  size_t number = 0;             // from 0, in key order
  uint64_t first_ordinal = 0;    // how many keys the earlier buckets have
  std::string_view lower_bound;  // above all of those keys, and not above any of its own
  size_t shared_bytes = 0;       // that the last of those keys shares with that bound, at least
  const char* text = nullptr;
  std::span<const KeyRef> keys;  // as `sort_keys` leaves them
  uint64_t copies = 1;           // that each of those stands for
};

}  // namespace prefixsort
