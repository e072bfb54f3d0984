# A backup from before all keepers were replaced never served

Found by a tester, a model. **It is fixed.**

**How it showed.** A cluster moved to three new hosts, and all six were then restored from a backup of the old three. The nodes said that the catalogue was nowhere, and told how to begin again with no tables.

**Cause.** A candidate asked only the cluster file's keepers, and those that their records name. All of them were empty.

**Fix.** Before it says so, it asks every node (`find_restored_keepers` in `src/catalog/recovery.cpp`). Only restored copies count, and only if they are a write quorum. Any former keeper still has old records, which must not serve because the keepers' disks are not mounted.
A snapshot of a data disk looks sound, and counts as a copy by [its host's note](recover-hides-a-restored-keeper.md). One that was replaced under 0.6.0 has no note: `cluster drain NODE --undo` makes it a keeper again.

**Test.** The cases `restore-after-all-keepers-replaced` and `snapshots-after-all-keepers-replaced`.

**Cost.** While a cluster that has served finds no catalogue, each election calls all nodes.

## With one backup missing

Also found by a tester, a model (4 of 4), and fixed. Nodes are stopped one by one for a backup, so its last record says that a write needs both of the last two. Without either's backup, the copies were no write quorum.
Now a plain majority of the backup's keepers will do too. That only decides whom to ask: the election still needs a read quorum. The case is `restore-of-replaced-keepers-lacks-one`.

Copies on half of the former keepers or fewer are still not used, since a former keeper whose old log is damaged looks the same. The manual allows for one missing backup.
