#pragma once

#include "client/node_work.h"
#include "protocol/backup.pb.h"

namespace prefixsort {

// Has the nodes work at one place. One machine may misread it, so a reply that warns of damage counts only
// once a second machine has given one too.
class BackupSteps {
 public:
  BackupSteps(ClusterClient& client, const std::string& place);

  pb::BackupReply run();
  // `prepare` sets the step for a task.
  void run_all(const std::map<uint64_t, NodeId>& tasks, const std::function<void(uint64_t task)>& prepare,
               const std::function<void(const pb::BackupReply&)>& take);

  // A node may lack the mount, or have an old one, so all are asked, and the latest date counts. From then
  // on, only those that see this index or a later one get a restore's work.
  pb::BackupIndex find_newest();
  // Every node may see an old copy of the place. Only the cluster that made a later backup there can tell.
  void record_as_last(const pb::Backup& backup, const pb::BackupIndex& before);
  // Both for a place that has just been listed. The text is empty unless it is such a copy.
  std::string describe_gap(const pb::Backup& newest) const;
  void rule_out_old_copy(const pb::Backup& newest) const;

  NodeWork work;
  pb::BackupStep step;

 private:
  struct Sightings {
    pb::BackupIndex index;  // the newest
    std::map<NodeId, pb::Backup> last;
  };

  pb::Request request() const;
  Sightings look();
  std::vector<pb::Request> last_backup_requests() const;
  pb::LastBackup find_own_last(const pb::BackupIndex& index) const;
  void admit_readers(const pb::Backup& newest, const std::map<NodeId, pb::Backup>& last_seen);
  bool are_most_witnesses(bool has_backups) const;

  std::string resolved_place_;  // as the node whose index counts has it
  pb::LastBackup own_;
};

}  // namespace prefixsort
