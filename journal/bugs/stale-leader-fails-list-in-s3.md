# A stale mount on the leader fails a list of files that lies in S3

Found by a tester, a model. It was never released.

**How it showed.** A `--shared-list` in S3 named files on a mount, of which the leader's machine had a stale view. The job failed (2 of 2).

**Cause.** A job whose patterns were all in S3 got no [witnesses](stale-leader-mount-fails-shared-job.md), though a list's lines may be paths.

**Fix.** [Every shared job has witnesses](stale-s3-listing-on-leader-commits-short.md). The case was first run here after that fix.

**Test.** The case `stale-leader-fails-list-in-s3`.

**Cost.** None beyond that fix's.
