# A stale mount on the leader's machine fails every shared job

Found by a tester, a model, that tried the fixes.

**How it showed.** The leader's mount lacked a file. Every `--shared` job failed, and blamed a sound node. 0.6.0 fails too.

**Cause.** The leader lists first, and any listing that matched something was stored. The sound machines then counted as the faulty ones.

**Fix.** Two more machines list at the same time, as *witnesses*. If both find other files, the lister is asked again. If it still finds its own, the input has not changed and its view is stale, so another machine lists.
One witness that agrees, fails or hangs lets the listing stand. [A later fix](stale-s3-listing-on-leader-commits-short.md) counts votes, and covers S3.

**Rejected.** Listing again after the sorts have failed. The input is fixed by then, and a file that was deleted meanwhile must fail the job.

**Test.** The case `stale-leader-mount-fails-shared-job`.

**Cost.** Two more listings and calls a job, beside the first. The job waits for the quicker witness, which was not timed, or for 20 s if both hang.
