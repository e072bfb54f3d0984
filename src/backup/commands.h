#pragma once

#include "client/cluster_client.h"
#include "client/json.h"
#include "protocol/backup.pb.h"

// The client's side of backups. No key passes through it, and it need not see the place.
namespace prefixsort {

struct BackupOptions {
  std::string table;  // NAME, or NAME@VERSION
  std::string place;  // an absolute path, or s3://
  uint64_t keep = 0;  // backups; 0 for all
  bool from_scratch = false;
  bool verify = false;  // compares every chain with the table
  std::function<void(uint64_t done_bytes, uint64_t all_bytes)> progress = [](auto, auto) {};  // may throw
  bool quick = false;  // of the old files, it reads only those in doubt, unless it meets damage
};

struct BackedUp {
  pb::Backup backup;
  std::string damage;  // to earlier ones
  std::string untidy;  // what went wrong once it was published
  std::string gap;     // if the place lacked this cluster's last backup
  uint64_t unread_bytes = 0;
  uint64_t unknown_takedowns = 0;

  std::vector<std::string> warnings() const;
};

BackedUp back_up(ClusterClient& client, const BackupOptions& options);

struct BackupList {
  pb::BackupIndex index;
  std::string warning;  // if this cluster has made a later backup there
};

BackupList list_backups(ClusterClient& client, const std::string& place);

struct RestoreOptions {
  // The newest backup that has both is taken. 0 stands for any.
  uint64_t version = 0;
  uint64_t number = 0;
  // Is called with the name of the table that was backed up, and may throw to refuse.
  std::function<void(const std::string&)> permit = [](auto&) {};
  std::function<void(const pb::RestoredFrom&)> announce = [](auto&) {};  // the one that was chosen
};

// Adds the takedowns, and returns the job to submit. The spec's input is the place.
pb::Submit prepare_restore(ClusterClient& client, pb::JobSpec spec, const RestoreOptions& options);

Json backup_json(const pb::Backup& backup);
Json backups_json(const BackupList& list);

}  // namespace prefixsort
