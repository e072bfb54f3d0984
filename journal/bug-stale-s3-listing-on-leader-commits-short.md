# A stale S3 listing on the leader commits short

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** A night committed without objects that were uploaded before it, although both other machines listed them (2 of 2).

**Cause.** The second listing drops all that is newer than the newest object which the first lister saw. Nothing compares that time with the job's start.

**Test.** The case `stale-s3-listing-on-leader-commits-short`, expected to fail.
