#pragma once

#include <optional>

#include "catalog/etcd_client.h"
#include "cluster/beacon.h"

namespace prefixsort {

EtcdDisk inspect_etcd_disk(const Path& folder);

// One etcd member's disk, its place in the member list, and its command line.
class EtcdSetup {
 public:
  using Command = std::vector<std::string>;

  EtcdSetup(const ClusterFile& cluster, size_t index);

  EtcdDisk disk() const { return inspect_etcd_disk(config().dir); }
  // Call once the member has served from this disk.
  void mark_disk_as_own() const;
  void empty_disk() const;

  // Claims disk space ahead of etcd's database, since etcd dies if it cannot grow that.
  void reserve_space();
  bool serves();
  // Another member through which a quorum answers.
  std::optional<size_t> find_serving_peer();

  // Founds the cluster if the disk is empty. Otherwise etcd goes by what the disk says.
  Command command() const;
  // Removes this member through `peer`, empties its disk, and adds it under a new id.
  Command rejoin(size_t peer);

 private:
  const EtcdConfig& config() const { return cluster_.etcd[index_]; }
  Command command_for(const std::vector<const EtcdConfig*>& members, const std::string& state) const;

  const ClusterFile& cluster_;
  size_t index_;
  EtcdAccess access_;
  EtcdClient etcd_;
  std::pair<uint64_t, uint64_t> reserved_for_;  // the database's identity and size
};

}  // namespace prefixsort
