#include "backup/commands.h"
#include "backup/steps.h"
#include "protocol/ids.h"

namespace prefixsort {

pb::BackupIndex list_backups(ClusterClient& client, const std::string& place) {
  return BackupSteps(client, place).find_newest();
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

Json backups_json(const pb::BackupIndex& index) {
  Json backups = Json::array();
  for (const pb::Backup& backup : index.backups()) backups.push_back(backup_json(backup));
  return {{"table", index.table()}, {"backups", std::move(backups)}};
}

}  // namespace prefixsort
