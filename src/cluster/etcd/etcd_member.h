#pragma once

#include <memory>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// Runs one member of the cluster's etcd, as a child that dies with this process. Members may start in any
// order, and none votes from an empty disk or from a restored copy:
//
//   its disk      the others                    it
//   its own       anything                      starts from the disk, and again whenever etcd exits
//   anything      have a quorum, and the disk   is removed, sets its files aside and is added anew
//                 is shown to be of no use
//   not its own   have a quorum                 the same
//   anything      elect it, and nobody serves   stops for a moment, so that they elect another
//   a copy        most have copies too          starts from the disk: the whole cluster was moved
//   not its own   none has its own              founds a new etcd, which the next leader fills
//   not its own   anything else                 waits
//   its own       most don't, so no quorum      sets its files aside, so that all can found a new etcd
//   anything      most run, but none serves     the same, if the keepers have a quorum. Most members are then
//                 for long (EtcdOutage)         enough to found it
//
// A disk is shown to be of no use if etcd ends by reporting damage or lost entries, if the member is no
// longer in etcd's list, or by EtcdHistoryCheck. An exit alone shows nothing.
class EtcdMember {
 public:
  // Returns at once, and follows the cluster file: on real hosts a machine with no member may be given one.
  // Throws if it has one, and the `etcd` program or the certificates are missing. Given a node,
  // it runs only a member that is that node's.
  EtcdMember(const ClusterFile& cluster, const std::string& machine, NodeId node = kNoNode);
  ~EtcdMember();

  // In a local cluster an etcd that is killed, replaced or cannot start stays down. This then returns why.
  std::string wait();
  // If this member leads etcd, lets another take over.
  void hand_over() const;

 private:
  class Supervisor;
  std::unique_ptr<Supervisor> supervisor_;
};

}  // namespace prefixsort
