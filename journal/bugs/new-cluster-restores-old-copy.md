# A new cluster restores from an old copy of the backups

Found by a tester, a model. It is open.

**How it showed.** Every machine of a new cluster mounts an old copy of the backups. `restore` takes its last backup, and serves a key that was taken down later.

**Cause.** Nothing that the cluster can reach knows of the later backup.

**Fix.** None is possible for a new cluster. The copy is byte for byte what the real server held before the later backup, when the same restore had to succeed. The command prints the backup's date for the operator to check.

The cluster that made the backups [refuses](all-old-mounts-win-restore.md) once `output-root set` has told the two servers apart. Without that step, the copy has the same identity, and that cluster is misled too. Recording each place's last backup in the catalogue could end that part, and has not been tried.

**Test.** The case `new-cluster-restores-old-copy`, which is marked as open.

**Cost.** None.
