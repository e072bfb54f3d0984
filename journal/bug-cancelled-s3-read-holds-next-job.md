# A cancelled job's download holds up the next job

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** One node went on downloading a large object for its MD5, and the next job waited for its sort. It is new with that check.

**Likely cause.** `ObjectReader::verify_whole` runs inside one read, with no check for cancellation and no progress.

**Not yet tried.** It could call the task's check between pieces.

**Test.** The case `cancelled-s3-read-holds-next-job`, expected to fail.
