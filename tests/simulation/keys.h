#pragma once

#include <map>
#include <string>
#include <vector>

#include "exchange/planning/plan.h"
#include "protocol/ids.h"

namespace prefixsort {

// Simulated keys come in buckets. A bucket stands for all keys with one prefix, its number in 16 hex digits,
// and has only their totals.
using Buckets = std::map<uint64_t, Totals>;

inline std::string key_of_bucket(uint64_t bucket) { return fmt::format("{:016x}", bucket); }

// The first bucket that is not below the key, which is a prefix of some bucket's.
inline uint64_t bucket_from(std::string key) {
  key.resize(16, '0');
  return std::stoull(key, nullptr, 16);
}

inline Buckets buckets_within(const Buckets& buckets, const Bounds& bounds) {
  return {buckets.lower_bound(bucket_from(bounds.from)),
          bounds.to ? buckets.lower_bound(bucket_from(*bounds.to)) : buckets.end()};
}

inline void add_buckets(Buckets& sum, const Buckets& more) {
  for (const auto& [bucket, totals] : more) sum[bucket] += totals;
}

inline Totals totals_of(const Buckets& buckets) {
  Totals sum;
  for (const auto& [bucket, totals] : buckets) sum += totals;
  return sum;
}

// What a job's patterns or chunks hold.
struct SimulatedInput {
  std::vector<Buckets> files;
  uint64_t splits = 0;      // that the leader will cut it into
  double credit_share = 0;  // of its bytes, what the sorts prove of D
  bool is_long = false;     // so sorts go in stages, and sources stay open until they are synced
};

}  // namespace prefixsort
