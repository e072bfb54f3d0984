#pragma once

#include <future>
#include <map>
#include <memory>

#include "exchange/plan.h"
#include "node/per_job.h"
#include "protocol/rpc.h"

namespace prefixsort {

// The running jobs' plans. A node fetches one on first need from its parent in a tree that is rooted at
// the leader, so no node sends more than a few copies and a restarted one needs no special care.
class Plans {
 public:
  struct Loaded {
    std::string stored;
    Plan plan;
  };
  struct Tree {
    NodeId self = 0;
    NodeId leader = 0;
    size_t nodes = 0;
  };

  explicit Plans(Network& network) : network_(network) {}

  void put(uint64_t job, uint64_t epoch, const std::string& stored);
  // Waits for the network if need be.
  std::shared_ptr<const Loaded> get(uint64_t job, uint64_t epoch, Tree tree);
  void forget(uint64_t job) { slots_.forget(job); }
  void forget_all_but(std::span<const uint64_t> jobs) { slots_.forget_all_but(jobs); }
  // The epoch of the latest plan that is here for the job, or 0.
  uint64_t latest_epoch(uint64_t job);

 private:
  // All who wait for a plan wake at once. Behind a lock, threads of low priority would hold up the rest.
  // It is null if the fetch failed.
  using Slot = std::shared_future<std::shared_ptr<const Loaded>>;
  std::string fetch(uint64_t job, uint64_t epoch, Tree tree);

  Network& network_;
  PerJob<std::map<uint64_t, Slot>> slots_;  // by epoch
};

}  // namespace prefixsort
