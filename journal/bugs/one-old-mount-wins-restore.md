# One old mount decided which backup was restored

Found by a tester, a model.

**How it showed.** The backups had moved to an empty server, and one machine of four still mounted the old one. `restore` took the old server's last backup and exited 0, so later keys were missing and taken-down keys were served. `backup list` showed only the old server's backups.

**Cause.** `find_newest` compared only numbers, which begin again at 1 in each place.

**Fix.** The latest date decides. A date comes from a client's clock, so a restore refuses, and names nodes, if anything else speaks against it: a higher number in the same series, or [the root's recorded identity](all-old-mounts-win-restore.md). Nodes are admitted by the backup's id, not its number. An index that no node can read has no date, so it now fails the command even if its number is lower.

Letting the identity alone choose was considered and not built. A second site may have recorded the old server's identity, and would then prefer its one stale machine.

Two other places were read and left alone. `are_most_witnesses` counts machines that see another series, but they can no longer outvote a later backup that any node sees. In `Attempt::run`, an old server's higher number can still pass for a rival's backup if the very first backup to the new place fails. The command then fails with "the nodes see different backups", which is true.

**Test.** The cases `one-old-mount-wins-restore` and `damaged-index-yields-to-old-mount`. The refusal for a higher number with an earlier date has no test.

**Cost.** A stale mount whose index is damaged bars restores until it is mended. In a cluster without a recorded identity, two unrelated places are ordered by date alone, so a clock that was wrong by more than the time between their backups still misleads.
