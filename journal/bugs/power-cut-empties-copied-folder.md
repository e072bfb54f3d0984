# A power cut emptied a cluster's folder that had just been copied

Found by a fixer, from [an earlier entry](restart-counts-unsynced-names.md).

**How it showed.** The folder was copied to the hosts, the nodes were started and a table was committed. After a power cut `cluster.json` was empty everywhere, and no node started until it was copied again.

**Cause.** `cp` and `scp` do not sync, and nor did the node.

**Fix.** A node on a real host syncs the cluster file, the secrets and their folders as it starts. If it cannot, it logs `cluster_file_not_synced` and goes on.

**Test.** The case `power-cut-empties-copied-folder`.

**Cost.** About ten syncs at a start. It was not timed.
