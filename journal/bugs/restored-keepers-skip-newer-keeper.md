# Restored keepers undo the commits of one that was added after the backup

Found by a later tester, a model, as what [this fix](restored-keepers-outvote-the-survivor.md) leaves.

**How it showed.** Three machines were backed up, and a fourth was added. After a commit and a takedown, the three were restored, and the fourth started 10 s later. The new table was gone, and 412 taken-down keys were served. The survivor's records were moved to `later-records/`.

**Cause.** Recovery replaced the cluster file's keepers with the older list in the restored copies. All of that list were present, so the newer keeper was not waited for.

**The fix.** A new leader also asks the cluster file's keepers. If that file names a keeper that the newest known list lacks, and a restored or damaged keeper leaves the last write in doubt, the file's keepers must form a read quorum too.

**Test.** The case `restored-keepers-skip-newer-keeper`. The same after `cluster replace` takes the same path, and has no test of its own.

**Cost.** Such a restore waits for the newer keepers, and commands name them. It needs the current cluster file: with the backup's own, nothing names the newer keeper.
