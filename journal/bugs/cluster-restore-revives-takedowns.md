# Restoring a whole cluster undoes later takedowns

Found by a model that read the manual. **It is open, and no fix exists for lost hosts.**

**How it showed.** A key was taken down after the backup, and was served after the restore.

**Cause.** Takedowns are records of the catalogue, all copies of which the restore replaces.

**Why no fix exists.** The restore is for machines that are lost, and [nothing then knows of later writes](several-machines-go-back.md). So the manual's last step is to add them again before readers return.

Two ways to narrow it were not built. A copy of the takedowns beside the cluster file would help only where that folder survives and can be written. Refusing reads until an operator consents would bring back no takedown, and would stop a cluster whose disks were merely copied.

**Test.** The case `cluster-restore-revives-takedowns`, which is expected to fail.
