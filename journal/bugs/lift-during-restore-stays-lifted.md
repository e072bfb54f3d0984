# A takedown that is lifted during a restore stays lifted

Found by a model, by reading.

**How it shows.** A restore waits behind another job, and one of the backup's takedowns is lifted meanwhile. The restore commits, and its keys are served, though the manual says that the commit adds even those that were lifted.

**Cause.** The client [stages](failed-restore-adds-takedowns.md) only the takedowns that are not in force when it begins.

**Options that lost.** To stage them all, and let the commit leave out those in force, needs the leader to hold each list twice, so restores near the limit would be refused. To fail the restore throws its work away.

**Fix.** The plan names the takedowns that the client relies on. They keep their lists while the job is open, and the commit adds copies of those that were lifted. If one is lifted in the moment before the job is queued, its list may be gone, and the restore fails and says so.

**Test.** The case `lift-during-restore-stays-lifted`, and the recorder's model.
