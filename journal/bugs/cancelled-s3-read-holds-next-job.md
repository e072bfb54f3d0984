# A cancelled job's download holds up the next job

Found by a tester, a model, that tried the fixes.

**How it showed.** One node went on downloading a large object for its MD5, and the next job waited for its sort. It is new with that check.

**Cause.** The check ran inside one read of the sort, with no look at the task, and held the sort's memory. The second read of a range did the same.

**Fix.** An object's reader looks at its task before each step of any download, also when it digests for a later night. The read of the whole comes after the sort has given its memory back.

**Cost.** None was seen.

**Test.** The case `cancelled-s3-read-holds-next-job`.
