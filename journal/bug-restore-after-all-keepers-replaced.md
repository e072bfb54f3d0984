# A backup from before all keepers were replaced never served

Found by a tester, a model. **It is fixed.**

**How it showed.** A cluster moved to three new hosts, and all six were then restored from a backup of the old three. The nodes said that the catalogue was nowhere, and told how to begin again with no tables.

**Cause.** A candidate asked only the cluster file's keepers, and those that their records name. All of them were empty.

**Fix.** Before it says so, it asks every node (`find_restored_keepers` in `src/catalog/recovery.cpp`). Only restored copies count, and only if they are a write quorum. Any former keeper still has old records, which must not serve because the keepers' disks are not mounted.
A snapshot of a data disk looks sound, and counts as a copy by [its host's note](bug-recover-hides-a-restored-keeper.md). One that was replaced under 0.6.0 has no note: `cluster drain NODE --undo` makes it a keeper again.

**Test.** The cases `restore-after-all-keepers-replaced` and `snapshots-after-all-keepers-replaced`.

**Cost.** While a cluster that has served finds no catalogue, each election calls all nodes.
