# A table's restore failed after the whole cluster was restored

Found by a tester, a model.

**How it showed.** A `restore` was open when the whole cluster was backed up, and committed afterwards. Once that backup was restored, the job failed with "the cluster has lost some of the backup's takedowns".

**Cause.** Takedowns outlast the restore of a cluster. So those that the job had staged were in force already, and its commit looked only among the staged ones.

**Fix.** The commit leaves out those of its own that are no longer staged because they have been added.

**Test.** The case `whole-restore-fails-open-restore-job`.

**Cost.** None.
