# An old copy was restored through a second mount

Found by a tester, a model, that tried [the fix for a place's other names](other-name-restores-old-copy.md).

**How it showed.** Backups were written through one mount and restored through another, which was of an old copy. `restore` exited 0, and served a key that a later backup hides.

**Cause.** The record of the last backup was found only by the given path and by where its links lead.

**Fix.** It is also kept under the backup's series, which all copies of a place share. At first that record counted [only for a name that has none](former-place-restores-old-backup.md).

**Test.** The case `second-mount-restores-old-backup`.

**Cost.** One more record for each place, and one more write for each backup. On the cluster that made them, a copy that lacks the last backup needs `--backup N` at any path. A copy from before the first backup by this release has no series, and is not known by it.
