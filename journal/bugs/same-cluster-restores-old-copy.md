# The cluster that made a backup restored an older copy of its place

Found by a model that read the journal.

**How it showed.** Every machine mounted an old copy of the backups' server. `restore` took that copy's last backup with exit 0, and served a key that a later backup hides.

**Cause.** A copy has the root's identity too, unless `output-root set` has been run since. The cluster kept no other memory of its backups.

**Fix.** Before `backup` returns, the catalogue records the place's last backup. `restore` refuses if the newest that it sees is older: by number within one series, and otherwise by date. `--backup N` takes it anyway, and `output-root set` voids the record, since the real server may be lost.
Each backup replaces the record, so one that is made on the old copy can be restored.

**Test.** The case `same-cluster-restores-old-copy`.

**Cost.** One more write for each backup, one more call for each restore, and a record of about 100 bytes for each place, which is never removed.
