# One flipped bit from S3 fails a job

Found by a tester, a model. 0.6.0 commits the right keys; [the check of ranges](s3-bad-cached-range-commits.md) caused it.

**How it showed.** A proxy flipped one bit, once, in the short read that ends a node's piece. The job failed with no retry (8 of 8).

**Cause.** The digest reads on to the next 64 KiB border after the reader's last check, so those bytes were read only once. The leader takes a wrong sum as final.

**Fix.** `finish_taken` checks them too, so the node tries again.

**Test.** The case `s3-one-flipped-bit-fails-job`.

**Cost.** One short request for each piece of a shared object.
