# A restore took an older backup if every node had an old mount

Found by a tester, a model, and long listed as a limit.

**How it showed.** With the old server mounted on all machines, `restore` exited 0 without the later takedowns, even though `output-root set` had named the new server.

**Cause.** Only commands that write looked at the root's identity.

**Fix.** If the place lies under an output root with a recorded identity, a node that sees the newest backup must see that identity too (`rule_out_old_root`). Otherwise the restore refuses, and says how to name the root that is meant. A place that is named through a link to the root is not checked. [Without such a record](new-cluster-restores-old-copy.md), the bug stays open.

**Test.** The case `all-old-mounts-win-restore`.

**Cost.** A restore makes one more call to the leader, and one to each node. After backups were copied to a new root at the same path without its identity file, the same cluster needs `output-root set` before a restore, as it did before a backup.
