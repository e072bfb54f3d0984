# A lift during an upload applies to half the input

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** The job exited 0 with the lifted keys of the new files, but without those of the reused ones (2 of 2).

**Cause.** Reuse is decided when the upload begins, but `JobQueue::accept` takes the takedowns when it ends, without asking `has_lifted_takedown` again.

**Test.** The case `lift-during-upload-commits-half`, expected to fail.
