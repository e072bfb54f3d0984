#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "catalog/config/cluster_file.h"
#include "net/direct_lines.h"

namespace prefixsort {

// A hypervisor can stop a machine with its clocks, which then overstate what is left of its leases. So once a
// request has come, the node reads another machine's clock. Unless the two have run alike since the last
// reading, it sets `clock_doubted_ms`. See journal/bugs/frozen-vm-serves-stale-reads.md. Thread-safe.
class ClockWitness {
 public:
  explicit ClockWitness(NodeId self) : self_(self) {}

  // Returns after a comparison that began after this call. Calls that wait together share one.
  void compare(const ClusterFile& cluster, DirectLines& lines);

 private:
  // How far another process's clock was ahead of this one.
  struct Offset {
    uint64_t incarnation = 0;
    int64_t least_ms = 0;
    int64_t most_ms = 0;
  };

  bool has_run_on(const ClusterFile& cluster, DirectLines& lines);
  bool is_as_before(const Reply& reply, int64_t asked_ms);

  const NodeId self_;
  std::mutex mutex_;
  std::condition_variable compared_;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  std::map<NodeId, Offset> offsets_;  // only for the thread that compares
};

}  // namespace prefixsort
