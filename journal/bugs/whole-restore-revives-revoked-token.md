# Whole restore revives revoked token

Found by a tester, a model.

**How it showed.** With read-only cluster folders, the manual's whole-cluster restore makes a revoked token valid again, with no warning.

**Cause, by the tester's reading.** such a node stores later secrets only in its data folder (src/catalog/config/agreed_config.cpp:115,131), which step 1 deletes. So "Keep the current cluster file and secrets" keeps those of the first day. Confirmed by the control. It is akin to the known several-machines-go-back, but follows a documented procedure that says otherwise.

**Fix.** Such a node now notes the identity of its folder `agreed`, and so knows a copy. If the copy's bundle is later than the host's, the host's folder is not the current one, and nothing there says which tokens were revoked since.
The node then starts without created tokens, under a bundle that ranks just below the restored one. Any host that has kept its own outranks that and brings the tokens back, so restoring some hosts loses none.

A snapshot that is rolled back block by block, a backup by 0.8.0, and a host's folder that is exactly as old as the backup still look current: see [several machines that go back](several-machines-go-back.md).

**Test.** The case `whole-restore-revives-revoked-token`, and `restored-host-keeps-created-tokens`.

**Cost.** If all data folders of such a cluster are replaced by copies at once, and no host has the current cluster folder, created tokens must be made again.
