#pragma once

#include "backup/place.h"

// Backup N exists once `index-N` does, and only the highest index counts. It lists all backups that are kept.
// Backups and the clearing of their files need no lock, because:
//
// - only one of those that build on N - 1 can make `index-N`, and the others start again;
// - backup N names only files that N - 1 names, and its own, which have N in their names;
// - so a file with a number up to N that index N does not need will never be needed again.
namespace prefixsort {

// An empty one if there is none.
const pb::Backup& newest_backup(const pb::BackupIndex& index);
pb::BackupIndex read_backup_index(const BackupPlace& place);

// For a restore. It checks the models too, since a node that has one in memory does not fetch it.
pb::BackupReply read_backup(const BackupPlace& place, const pb::Backup& backup);
// For the next backup, which must not build on a damaged file. A chain is in doubt if any of its files has
// been written since, and once in each round, for rot that the store does not notice.
constexpr uint64_t kBackupsPerRound = 30;
pb::BackupReply survey_backup(const BackupPlace& place, const pb::Backup& backup);
// Then deletes what is no longer needed. It may be repeated.
pb::BackupReply publish_backup(const BackupPlace& place, const pb::BackupStep::Publish& step);

}  // namespace prefixsort
