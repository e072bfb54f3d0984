#pragma once

#include <optional>

#include "cluster/beacon.h"
#include "cluster/etcd/etcd_history.h"

namespace prefixsort {

EtcdDisk inspect_etcd_disk(const Path& folder);

// One etcd member's disk, its place in the member list, and its command line.
class EtcdSetup {
 public:
  using Command = std::vector<std::string>;

  EtcdSetup(const ClusterFile& cluster, size_t index);

  EtcdDisk disk() const { return inspect_etcd_disk(config().dir); }
  // Call once the member has served from this disk. False if it has not answered just now.
  bool mark_disk_as_own();
  // Makes room for a fresh start. etcd's files are renamed, never erased: see etcd_setup.cpp.
  void set_disk_aside() const;

  // Claims disk space ahead of etcd's database, since etcd dies if it cannot grow that.
  void reserve_space();
  // etcd refuses writes from when a member's database passes its quota until it is told otherwise. One call
  // shrinks this member's, and the next ends the alarm, so that the other members have had their turn.
  void clear_space_alarm();
  bool serves();
  // Call while this member's etcd does not run. Throws if one of this cluster answers at its address anyway.
  void refuse_twin() const;
  // Another member through which a quorum answers.
  std::optional<size_t> find_serving_peer();
  // Whether that peer's member list lacks the member that this disk belongs to.
  bool was_removed(size_t peer);
  // Once the cluster file has given this member another address, tells the others.
  void announce_address();
  std::optional<std::string> find_split(bool serves) { return history_.find_split(serves); }
  // Takes this member off the list, if the others serve and it does not.
  void expel();
  // Whether another member takes this one for its leader, although none serves.
  bool leads_in_vain();
  // The members that run or wait to, whether or not they serve. This one always counts.
  size_t count_running();
  // Whether all members serve, and those before this one have restarted to forget an old authority.
  bool has_turn_to_restart();
  // If this member leads etcd, lets another take over.
  void hand_over();

  // Founds the cluster if the disk is empty. Otherwise etcd goes by what the disk says.
  Command command(int minor_version) const;
  // Removes this member through `peer`, sets its disk aside, and adds it under a new id. Also removes the
  // member that it replaces. Throws before any of that if etcd knows a later list of members than the cluster
  // file, or would refuse this version.
  Command rejoin(size_t peer, int minor_version);

 private:
  const EtcdConfig& config() const { return cluster_.etcd[index_]; }
  Command command_for(const std::vector<const EtcdConfig*>& members, const std::string& state,
                      int minor_version) const;
  void remove_members(size_t peer, const std::function<bool(const nlohmann::json& entry)>& is_meant);
  void claim_member_list(size_t through);
  nlohmann::json call_membership(size_t peer, const std::string& method, const nlohmann::json& request);

  const ClusterFile& cluster_;
  size_t index_;
  EtcdAccess access_;
  EtcdClient etcd_;
  EtcdHistoryCheck history_{cluster_, index_, access_};
  bool has_shrunk_ = false;
  bool is_announced_ = false;
  std::pair<uint64_t, uint64_t> reserved_for_;  // the database's identity and size
};

}  // namespace prefixsort
