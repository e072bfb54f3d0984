# Overlapping `--local` patterns on S3 double an object

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** On 11 nodes, n1's pattern also matched n10's object, which was committed twice with exit 0 (2 of 2). With files the job is refused.

**Cause.** Only some objects are sampled, and the full comparison (`FileSorter::sift`) never takes a file with inode 0 for a repeat, nor compares URLs.

**Test.** The case `local-s3-overlap-is-doubled`, expected to fail.
