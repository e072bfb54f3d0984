#pragma once

#include <atomic>
#include <thread>

#include "client/cluster_client.h"

namespace prefixsort {

// Keeps a table's version, or a load, from being deleted for as long as it lives. It has a thread of its
// own, because its owner may be blocked on a pipe.
class Pin {
 public:
  Pin(ClusterClient& client, uint64_t job);

  // Whether the leader has said that what was pinned is gone.
  bool is_lost() const { return lost_; }

 private:
  void renew_until(const std::stop_token& stop);

  ClusterClient& client_;
  uint64_t job_;
  std::atomic<bool> lost_ = false;
  std::jthread thread_;
};

}  // namespace prefixsort
