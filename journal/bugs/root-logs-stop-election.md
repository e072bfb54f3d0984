# Root's logs stopped an election

It follows from a bug that a tester, a model, found.

**How it showed.** On full ext4 disks to which root had written 8 MiB more, restarted keepers could not store their promise to a new leader.

**Cause.** Each promise was a new file and needed a block, which [the reserve could not give](root-logs-void-reserve.md).

**Fix.** The promise is written to `promise.spare`, whose block is already there, and the two are swapped. Its cost was not timed.

**Test.** The case `root-logs-stop-election`, which failed before the fix and holds after it.
