# A bad range in an S3 cache commits although the ETag is checked

Found by a tester, a model, that tried the fixes.

**How it showed.** A cache with one bad range, or one host's bad copy, gave wrong keys. 0.6.0 commits them too.

**Cause.** One node checked a fresh download of the object, and nothing tied that to the bytes that were sorted.

**Fix.** A file's digest, which later nights use, is a sum over its pieces. Each source now states its share of a cut object's digest, and the node that checked the whole states the true one. The leader adopts no source set in which they differ, and fails the job by the object's name.

**Rejected.** Letting one node sort all of an object would skew the job. Letting each read all of it would multiply the download by their number.

**Cost.** About 20 sorting bytes for each cut object of a source, and the object's name once. The job fails even if only one host's cache is bad, since the sums do not show which.

**Tests.** The cases `s3-bad-cached-range-commits` and `s3-bad-cache-of-one-host-commits`.
