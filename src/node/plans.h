#pragma once

#include <future>
#include <map>
#include <memory>

#include "exchange/planning/plan.h"
#include "node/commander.h"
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

    // The number that this plan gives to the bounds of another's range, unless one of them has split those.
    std::optional<uint32_t> same_range(const Plan& other, uint32_t range) const;
  };

  Plans(Network& network, NodeId self, const Commander& commander, std::function<void()> note_arrival)
      : network_(network), self_(self), commander_(commander), note_arrival_(std::move(note_arrival)) {}

  void put(uint64_t job, uint64_t epoch, const std::string& stored);
  // Waits for the network if need be.
  std::shared_ptr<const Loaded> get(uint64_t job, uint64_t epoch, size_t nodes);
  void forget(uint64_t job) { slots_.forget(job); }
  void forget_all_but(std::span<const uint64_t> jobs) { slots_.forget_all_but(jobs); }
  // The epoch of the latest plan that is here for the job, or 0.
  uint64_t latest_epoch(uint64_t job) { return latest(job).first; }
  // With that plan, which may be null. One of epoch 0 has only the model.
  std::pair<uint64_t, std::shared_ptr<const Loaded>> latest(uint64_t job);
  std::pair<uint64_t, std::string> latest_stored(uint64_t job) {
    const auto [epoch, loaded] = latest(job);
    return {epoch, loaded ? loaded->stored : ""};
  }

 private:
  // All who wait for a plan wake at once. Behind a lock, threads of low priority would hold up the rest.
  struct Fetched {
    std::shared_ptr<const Loaded> loaded;  // null if the fetch failed
    bool is_gone = false;                  // so those who waited need not try in turn
  };
  using Slot = std::shared_future<Fetched>;
  // Nothing if the leader has changed meanwhile.
  std::optional<std::string> fetch(uint64_t job, uint64_t epoch, size_t nodes);

  Network& network_;
  NodeId self_;
  const Commander& commander_;
  std::function<void()> note_arrival_;
  PerJob<std::map<uint64_t, Slot>> slots_;  // by epoch
};

}  // namespace prefixsort
