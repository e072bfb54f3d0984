# A lift during an upload applies to half the input

Found by a tester, a model.

**How it showed.** The job exited 0 with the lifted keys of the new files, but without those of the reused ones (2 of 2).

**Cause.** Reuse is decided when the upload begins, but `JobQueue::accept` takes the takedowns when it ends, without asking `has_lifted_takedown` again.

**Fix.** The job also applies the takedowns of the version whose files it reuses, as if the lift had come just after it was queued. The next `submit` brings the keys back.
Failing the job would have thrown a sound upload away.

**Cost.** A lifted takedown keeps its lists while an upload that was offered such a version is under way. At first any upload to the table [kept them all](open-upload-keeps-lifted-takedowns.md).

**Tests.** The cases `lift-during-upload-commits-half` and `lift-of-keys-during-upload`.
