# Overlapping `--local` patterns on S3 double an object

Found by a tester, a model.

**How it showed.** On 11 nodes, n1's pattern also matched n10's object, which was committed twice with exit 0 (2 of 2). With files the job is refused.

**Cause.** Only some objects are sampled, and the full comparison (`FileSorter::sift`) never took a file with inode 0 for a repeat.

**Fix.** It compares objects by URL. That came with [the search for common files](local-doubles-one-shared-file.md), while the case was being written against older code.

**Test.** The case `local-s3-overlap-is-doubled`.

**Cost.** None.
