# A new cluster restores from an old copy of the backups

Found by a tester, a model. **It is open, and no fix exists.** A second model checked the proof.

**How it showed.** Every machine of a new cluster mounts an old copy of the backups. `restore` takes its last backup, and serves a key that was taken down later.

**Cause.** Nothing that the cluster can reach knows of the later backup.

**Why no fix exists.** Let the server be copied after backup 1. In one history the old cluster and its server are lost at that moment, and a new cluster restores from the copy, which must work. In the other, a key is taken down and backup 2 is made first, and the restore must not serve that key.
Backup 2 wrote only to the old cluster and the real server, and the new cluster hears from neither. So it has the same bytes in both, and does the same. It prints the backup's date, since only the operator may know of a later one.

**What can be told apart.** The cluster that made the later backup [refuses](same-cluster-restores-old-copy.md). So does any whose `output-root set` [has named the real server](all-old-mounts-win-restore.md), and one node that sees the real server is enough.

**Test.** The case `new-cluster-restores-old-copy`, which is expected to fail.
