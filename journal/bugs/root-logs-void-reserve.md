# Root's logs made the keepers' reserve useless

Found by a tester, a model.

**How it showed.** On full ext4 disks to which root had written 8 MiB more, an `rm` used up the keepers' reserve in vain, and the cluster had no leader.

**Cause.** The reserve frees blocks in order to take them again, but other accounts get none while root is inside its own reserve.

**Fix.** The record log allocates 1 MiB ahead of its end. That much can be appended on such a disk. Its cost was not timed.

**Test.** The case `root-logs-void-reserve`, which failed before the fix and holds after it.
