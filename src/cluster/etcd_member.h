#pragma once

#include <memory>

#include "catalog/cluster_file.h"

namespace prefixsort {

// Runs one member of the cluster's etcd, as a child that dies with this process. Members may start in any
// order, and none votes from an empty disk or from a restored copy:
//
//   its disk      the others                    it
//   its own       anything                      starts from the disk; rejoins if etcd then gives up
//   not its own   have a quorum                 is removed, emptied and added anew
//   a copy        most have copies too          starts from the disk: the whole cluster was moved
//   not its own   none has its own              founds a new etcd, which the next leader fills
//   not its own   anything else                 waits
//   its own       most don't, so no quorum      empties its disk, so that all can found a new etcd
class EtcdMember {
 public:
  // Returns at once. Throws if the `etcd` program or the certificates are missing.
  EtcdMember(const ClusterFile& cluster, size_t index);
  ~EtcdMember();

  // In a local cluster a killed etcd stays down, and this then returns. Elsewhere it is started again.
  void wait();

 private:
  class Supervisor;
  std::unique_ptr<Supervisor> supervisor_;
};

// Throws unless `etcd` is on the PATH.
void require_etcd_program();

}  // namespace prefixsort
