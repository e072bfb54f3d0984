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
// The newest index, or its number and a warning if it is damaged.
pb::BackupReply read_backup_index(const BackupPlace& place);
// Throws if an export to the target, or a place's `files` there, would take a name that backups use.
void check_spares_backups(const std::string& target, const BackupPlace::Options& options);

// For a restore. It checks the models too, since a node that has one in memory does not fetch it.
pb::BackupReply read_backup(const BackupPlace& place, const pb::Backup& backup);
// For the next backup, which must not build on a damaged file. Even a quick one reads a chain that is in
// doubt: if any of its files has been written since, and once in each round, for rot that the store does not
// notice.
constexpr uint64_t kBackupsPerRound = 30;
pb::BackupReply survey_backup(const BackupPlace& place, const pb::Backup& backup);
// Throws unless the place has all files that it names. Afterwards it deletes what is no longer needed. It may
// be repeated.
pb::BackupReply publish_backup(const BackupPlace& place, const pb::BackupStep::Publish& step);

}  // namespace prefixsort
