# Many takedowns break restores bound

Found by a tester, a model. **It is open.**

**How it showed.** The restore of a small table with some hundreds of takedowns reports more sorting bytes than its bound, in a run without a crash. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** `JobRun::commit` (src/leader/jobs/job_run.cpp:207) puts each takedown's record, with its reason, into the commit's write, all of which counts as sorting, once for each keeper.

**Fix.** None yet.

**Test.** The case `many-takedowns-break-restores-bound`, which is expected to fail.
