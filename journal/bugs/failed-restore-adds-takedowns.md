# A failed restore added takedowns

A tester, a model, found it.

**How it showed.** A restore failed on a missing file and said that it had committed nothing, but a lifted takedown was in force again.

**Cause.** The client added the takedowns before it submitted the job.

**Fix.** The client stores only their pieces, which hide nothing, and names them in the job's plan. The write that commits the version adds them. The pieces of a job that ends otherwise are dropped. A takedown that is in force when the restore begins, and is lifted while it runs, stays lifted.

**Test.** The case `failed-restore-adds-takedowns`, and `test_takedowns_wait_for_a_commit_and_are_added_once`.

**Cost.** The commit has one small record for each added takedown. Takedowns that are too large only together are refused at the commit.
