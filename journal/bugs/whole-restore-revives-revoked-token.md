# Whole restore revives revoked token

Found by a tester, a model.

**How it showed.** With read-only cluster folders, the manual's whole-cluster restore makes a revoked token valid again, with no warning.

**Cause, by the tester's reading.** such a node stores later secrets only in its data folder (src/catalog/config/agreed_config.cpp:115,131), which step 1 deletes. So "Keep the current cluster file and secrets" keeps those of the first day. Confirmed by the control. It is akin to the known several-machines-go-back, but follows a documented procedure that says otherwise.

**Fix.** Such a node notes the identity of its folder `agreed`, and so knows a copy. Where that note is missing, as in a backup by 0.8.0, it asks whether its keeper's log is a copy.
A node with a read-only folder takes created tokens only from a data folder that is the original, or from another node. Otherwise it starts without them, under a bundle that ranks just below the one that it found. Any host that has kept its own outranks that and brings the tokens back, so restoring some hosts loses none.

**A first version** did so only if the copy was later than the host's folder. But a folder as old as the backup, or somewhat later, knows of revocations no more than the backup does, and one emptied node brought its folder's tokens back to all.

**What cannot be had.** Data disks that are rolled back block by block, beside folders that never change, are [whole machines that go back](several-machines-go-back.md). So is any restore as far as the full token goes: a node cannot do without that one, and nothing says that it was rotated.

**Tests.** The cases `whole-restore-revives-revoked-token`, `restore-beside-equal-folder-revives-token`, `stale-folder-revives-revoked-token` and `restored-host-keeps-created-tokens`.

**Cost.** If all data folders are replaced by copies at once, and all hosts' folders are read-only, created tokens are refused until [the operator vouches for them](new-disks-end-created-tokens.md).
