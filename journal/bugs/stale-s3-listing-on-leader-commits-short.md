# A stale S3 listing on the leader commits short

Found by a tester, a model.

**How it showed.** A night committed without objects that were uploaded before it, although both other machines listed them (2 of 2).

**Cause.** The second listing drops all that is newer than the newest object which the first lister saw, so every sort confirms a stale listing. Input in S3 had no [witnesses](stale-leader-mount-fails-shared-job.md).

**Fix.** Once the lister has answered, every other machine that is up lists too. The listing stands as soon as most agree. Otherwise the view of the majority wins, or without one that of [a second vote](stale-lister-of-busy-input.md),
and one of its machines lists again. The same count now serves for files. There, a lister whose cache had just expired used to clear its own stale listing, by finding other files the second time.

**Rejected.** To drop only objects that are dated after the job's start. S3 dates a multipart upload by its start, so arrivals would fail jobs. Two witnesses: two stale machines of five would then commit short.

**Tests.** The cases `stale-s3-listing-on-leader-commits-short` and `stale-s3-minority-commits-short`, the latter also with the variant `one_down`.

**Cost.** One more listing and call for each machine, and the job waits for the quicker half of them. A [stale majority](stale-majority-commits-short.md) now overrules a sound lister, as it does with files.
