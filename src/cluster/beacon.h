#pragma once

#include <memory>
#include <set>
#include <string>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// What an etcd member's disk is good for. The values go over the network.
enum class EtcdDisk : char { kEmpty = 'E', kCopy = 'C', kOwn = 'O' };

// An etcd member that may not vote runs no etcd, so it cannot say through etcd that it is there. It
// shows a beacon instead: a port that signs each visitor's challenge, its machine and the state of its disk
// with the cluster's tokens. Without one of those, a visitor can neither read that nor pass for it.
class Beacon {
 public:
  Beacon(const ClusterFile& cluster, size_t member, EtcdDisk disk);
  ~Beacon();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// How many members, the caller included, show a beacon.
struct Beacons {
  size_t empty = 0;
  size_t copies = 0;
  std::set<size_t> members;
  size_t total() const { return members.size(); }
};
Beacons count_beacons(const ClusterFile& cluster);

}  // namespace prefixsort
