#pragma once

#include "cluster/etcd/etcd_setup.h"

namespace prefixsort {

// Members that were restored, moved or damaged can disagree in ways that Raft never settles. The keepers have
// every confirmed write, so etcd may then begin again, whatever the cause. This tells one member when.
class EtcdOutage {
 public:
  // Call often: it asks the others only every few seconds. `is_damaged` is what etcd said as it last exited.
  void look(const ClusterFile& cluster, EtcdSetup& setup, bool is_damaged);
  // This member has served, or has begun again.
  void end() { *this = {}; }

  // At the last look, no member served.
  bool has_begun() const { return looks_ > 0; }
  // Most members have run for a long time and none has served, while the keepers have a quorum.
  bool is_hopeless() const;
  // By now, each member that runs has found that too.
  bool is_known_to_all() const;

 private:
  int looks_ = 0;            // in a row at which nobody served
  bool has_missed_ = false;  // the last look found too few members running
  int64_t first_look_ms_ = 0;
  int64_t next_look_ms_ = 0;
  int64_t hopeless_for_ms_ = -1;
};

}  // namespace prefixsort
