# Restored keepers undo the commits of one that was added after the backup

Found by a later tester, a model, as what [this fix](bug-restored-keepers-outvote-the-survivor.md) leaves. **It is open.**

**How it showed.** Three machines were backed up, and a fourth was added. After a commit and a takedown, the three were restored, and the fourth started 10 s later. The new table was gone, and 412 taken-down keys were served. The survivor's records were moved to `later-records/`.

**Likely cause.** Recovery replaces the cluster file's keepers with the older list in the restored copies. All of that list are present, so the newer keeper is not waited for.

**Test.** The case `restored-keepers-skip-newer-keeper`, which is expected to fail, and can miss.
