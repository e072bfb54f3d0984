#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "catalog/config/cluster_file.h"
#include "net/direct_lines.h"

namespace prefixsort {

// What a process answers to `read_clock`, or puts after a page.
constexpr size_t kClockReadingBytes = 16;
std::string read_clock(uint64_t incarnation);

// A hypervisor can stop a machine with its clocks, which then overstate what is left of its leases. So a node
// answers a request by a lease only once it has *cleared* the moment at which that came: it has read another
// machine's clock since then, and either the two have run alike, or it has set `clock_doubted_ms`. A holder's
// reply carries such a reading, so most look-ups need no further call.
//
// Moments are those of `steady_us`. See journal/bugs/frozen-vm-serves-stale-reads.md. Thread-safe.
class ClockWitnesses {
 public:
  explicit ClockWitnesses(NodeId self) : self_(self) {}

  bool has_cleared(int64_t moment_us) const { return cleared_us_ > moment_us; }
  // Makes calls only if it must. Threads that wait together share them.
  void clear(int64_t moment_us, const ClusterFile& cluster, DirectLines& lines);
  void clear(int64_t moment_us, const ClusterFile& cluster, Network& network);
  // Takes a reading that has just come from another machine, with the reply to some other call.
  void note(NodeId peer, std::string_view reading, int64_t asked_us);
  // Keeps a reading for the next to be compared with, or a request would have to wait for new leases. Call it
  // about once a second. It never waits.
  void keep_ready(const ClusterFile& cluster, Network& network);

 private:
  struct Witness {
    uint64_t incarnation = 0;
    int64_t least_ms = 0;  // by which its clock was last ahead
    int64_t most_ms = 0;
    int64_t read_boot_ms = 0;
    int64_t alike_since_us = 0;
    int64_t alike_since_boot_ms = 0;
    int64_t late_until_ms = 0;
  };
  struct Way {
    std::function<void(NodeId)> ask;
    std::function<std::optional<Reply>(int64_t wait_ms)> next_within;
    int64_t hedge_ms = 0;
  };

  void clear(int64_t moment_us, const ClusterFile& cluster, const Way& way);
  void compare(const ClusterFile& cluster, const Way& way);
  // These need `mutex_`.
  std::vector<NodeId> choose(const ClusterFile& cluster);
  bool record(NodeId peer, std::string_view reading, int64_t asked_us);

  const NodeId self_;
  std::atomic<int64_t> cleared_us_ = INT64_MIN;  // and all before it
  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_comparing_ = false;
  int64_t ready_until_ms_ = 0;
  std::map<NodeId, Witness> witnesses_;
};

}  // namespace prefixsort
