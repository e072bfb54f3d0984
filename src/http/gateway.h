#pragma once

#include <condition_variable>

#include "client/cluster_client.h"

namespace prefixsort {

// What the requests at one node share: a client of the cluster, which exists only while requests come,
// and limits on the transfers of keys and their memory. Thread-safe.
class Gateway {
 public:
  Gateway(const ClusterFile& cluster, NodeId self);

  const Path& scratch() const { return scratch_; }
  enum class Access : uint8_t { kNone, kReadOnly, kFull };
  Access access_of(const std::string& authorization) const;

  std::shared_ptr<ClusterClient> client();
  // True once there is no client left.
  bool drop_idle_client();

  // The right to move keys. Waits a while for a turn, then throws HttpError.
  using Slot = std::unique_ptr<Gateway, void (*)(Gateway*)>;
  Slot take_turn();

 private:
  void end_turn();

  Path cluster_path_;
  Path scratch_;
  std::string token_;
  std::optional<std::string> read_only_token_;
  std::shared_ptr<ReadBudget> read_budget_ = std::make_shared<ReadBudget>();
  std::mutex mutex_;
  std::condition_variable turn_freed_;
  uint64_t free_turns_;
  std::shared_ptr<ClusterClient> client_;
  std::filesystem::file_time_type cluster_written_;
  int64_t last_used_ms_ = 0;
};

}  // namespace prefixsort
