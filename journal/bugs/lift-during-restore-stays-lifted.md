# A takedown that is lifted during a restore stays lifted

Found by a model, by reading. **It is open.**

**How it shows.** A restore waits behind another job, and one of the backup's takedowns is lifted meanwhile. The restore commits, and its keys are served, though the manual says that the commit adds even those that were lifted.

**Cause.** The client [stages](failed-restore-adds-takedowns.md) only the takedowns that are not in force when it begins.

**Options, none built.** To stage them all, and let the commit leave out those in force, needs the leader to hold each list twice, so restores near the limit would be refused. To fail the restore throws its work away.
What should work is to name in the plan the takedowns that the client relies on, keep their lists while the job is open, as for a submit, and add the lifted ones at the commit.

**Test.** `backups/lift_during_restore_stays_lifted`, marked.
