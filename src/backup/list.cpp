#include "backup/commands.h"
#include "backup/index.h"
#include "backup/steps.h"
#include "protocol/ids.h"

namespace prefixsort {

BackupList list_backups(ClusterClient& client, const std::string& place) {
  BackupSteps steps(client, place);
  const pb::BackupIndex index = steps.find_newest();
  return {index, steps.describe_gap(newest_backup(index))};
}

Json backup_json(const pb::Backup& backup) {
  return {{"backup", backup.number()},
          {"version", backup.version()},
          {"job", job_name(backup.job())},
          {"made_unix_ms", backup.unix_ms()},
          {"keys", backup.totals().keys()},
          {"bytes", backup.totals().bytes()},
          {"stored_bytes", backup.stored_bytes()},
          {"added_bytes", backup.added_bytes()}};
}

Json backups_json(const BackupList& list) {
  Json backups = Json::array();
  for (const pb::Backup& backup : list.index.backups()) backups.push_back(backup_json(backup));
  return {{"table", list.index.table()}, {"backups", std::move(backups)}, {"warning", list.warning}};
}

}  // namespace prefixsort
