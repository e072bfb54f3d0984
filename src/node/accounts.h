#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "node/saved_counts.h"
#include "node/usage/usage_log.h"
#include "protocol/ids.h"
#include "protocol/rpc.h"

namespace prefixsort {

// What each recent job has cost this node. Thread-safe.
class Accounts {
 public:
  Accounts(Network& network, Peer self, Path folder)
      : network_(network), self_(self), saved_(std::move(folder)), usage_(network.meter()) {}

  UsageLog& usage() { return usage_; }

  // Starts the job's clock, unless it runs already.
  void open(uint64_t job);
  void count_samples(uint64_t job, uint64_t bytes);
  // The attempt lasts as long as the result.
  UsageLog::Work begin_range(uint64_t job, uint64_t range);
  // As their owner, before this node restarted.
  Ids ranges_begun_earlier(uint64_t job) const;
  pb::Counts counts(const pb::GetCounts& request);
  // Drops the accounts of all but the last jobs to end. Those that still have files here may yet be mirrored,
  // moved or repaired, so their sums stay.
  void forget_old(const std::function<bool(uint64_t job)>& has_files);
  // Puts the counts that have changed on disk. A failure is only logged, since they are still in memory.
  void save(uint64_t job, std::optional<Counter> only_if_sent = std::nullopt);
  void save_all();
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
    std::vector<bool> ranges;  // whether it has begun to own each
    Traffic saved;
    Traffic carried;  // what the meter has forgotten
  };
  Gauges read_gauges();
  Traffic traffic_of(uint64_t job, const Account& account);
  pb::Counts read_counts(uint64_t job, const Account& account,
                         const std::function<bool(NodeId)>& lists_sender);

  Network& network_;
  Peer self_;
  SavedCounts saved_;
  UsageLog usage_;
  std::mutex saving_;  // so that no older counts are written over newer ones
  std::mutex mutex_;
  std::map<uint64_t, Account> accounts_;
  std::deque<uint64_t> ended_;
  std::deque<uint64_t> old_;  // ended before those
};

}  // namespace prefixsort
