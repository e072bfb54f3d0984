#pragma once

#include "exchange/planning/sampling.h"
#include "simulation/cluster.h"

// One job with a given number of equal ranges, whatever the planner would make of its input.
namespace prefixsort {

constexpr uint64_t kSimulatedJob = 77;
constexpr uint64_t kChunksJob = 5;
constexpr uint64_t kSplitBytes = 1 << 20;  // and a range's
constexpr uint64_t kThreeSlotsMemoryBytes = 96 << 20;

inline pb::Plan even_plan(uint64_t ranges) {
  KeyList sample;
  for (uint64_t bucket = 0; bucket < 16 * ranges; ++bucket) sample.add(key_of_bucket(bucket), 1);
  return choose_splitters(sample, ranges, 1 << 20);
}

// A key for each split, all in the first range. Yet every range has a part.
inline SimulatedInput even_input(uint64_t ranges, uint64_t splits, uint64_t credit_bytes_per_split) {
  Buckets keys;
  for (uint64_t bucket = 0; bucket < 16 * ranges; ++bucket) keys[bucket];
  keys[0] = {splits, splits * kSplitBytes, 1};
  return {{keys}, splits, static_cast<double>(credit_bytes_per_split) / kSplitBytes};
}

// Its chunks must be on the nodes' disks.
inline void add_dataset(SimulatedCluster& cluster, const std::string& name, const pb::Dataset& dataset) {
  pb::JobRecord load;
  load.set_id(kChunksJob);
  load.set_state(pb::JOB_COMMITTED);
  cluster.write(
      Records::Change().put_job(load).put("chunks", kChunksJob, dataset).put_dataset(name, kChunksJob));
}

}  // namespace prefixsort
