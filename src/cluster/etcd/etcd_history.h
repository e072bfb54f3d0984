#pragma once

#include <optional>

#include "catalog/etcd/etcd_client.h"
#include "cluster/etcd/standstill.h"

namespace prefixsort {

// Raft assumes that no disk goes back in time. If one does, it and a lagging member can overwrite entries
// that a third has applied, and etcd does not notice. This finds out whether a member is such a third.
class EtcdHistoryCheck {
 public:
  EtcdHistoryCheck(const ClusterFile& cluster, size_t index, EtcdAccess& access);

  // What shows that the running member has parted from a majority of all members, if anything does. The
  // caller has just asked whether it `serves`.
  std::optional<std::string> find_split(bool serves);
  // Whether its etcd runs, even if it does not serve.
  bool answers_peers(size_t member) const;

 private:
  struct View {
    uint64_t revision = 0;
    nlohmann::json keys;
  };
  View read(size_t member, bool needs_quorum, uint64_t revision = 0);
  bool contradicts(size_t peer, bool serves);
  bool contradicts_most(bool serves);
  bool is_stuck(bool serves);

  const ClusterFile& cluster_;
  size_t index_;
  EtcdAccess& access_;
  std::vector<EtcdClient> members_;  // a kept connection to each
  std::filesystem::file_time_type last_write_;
  Standstill standstill_;
};

}  // namespace prefixsort
