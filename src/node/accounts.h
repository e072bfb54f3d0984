#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "protocol/ids.h"
#include "protocol/rpc.h"

namespace prefixsort {

// What each recent job has cost this node. Thread-safe.
class Accounts {
 public:
  Accounts(Network& network, Peer self) : network_(network), self_(self) {}

  // Starts the job's clock, unless it runs already.
  void open(uint64_t job);
  void count_samples(uint64_t job, uint64_t bytes);
  pb::Counts counts(const pb::GetCounts& request);
  // Sent by this node, or to it by those nodes.
  uint64_t sort_bytes(uint64_t job, const Ids& senders);

 private:
  // What the node counts for no job in particular. A job's share is the rise while it ran.
  struct Gauges {
    uint64_t upkeep_sent = 0;
    uint64_t upkeep_received = 0;
    uint64_t cpu_ms = 0;
    uint64_t messages = 0;
  };
  struct Account {
    Gauges start;
    std::optional<Gauges> end;
    uint64_t sample_bytes = 0;
  };
  Gauges read_gauges();

  Network& network_;
  Peer self_;
  std::mutex mutex_;
  std::map<uint64_t, Account> accounts_;
  std::deque<uint64_t> ended_;
};

}  // namespace prefixsort
