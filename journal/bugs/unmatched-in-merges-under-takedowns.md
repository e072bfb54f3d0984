# `unmatched` was too high around merges under a takedown

**Found by** a tester (a model). A random run against a model of the table showed it three times in 788 steps, marked as exact. Two cases were reduced from that.

**Cause.** A merge with a new `--remove` list stored its matches for later nights, though its base lacked the keys that a takedown had dropped. And where a long list is applied by range, origins drop taken-down keys before any range sees them.

**Fix.** Such a merge stores no list of files, as [a night](unmatched-after-takedown.md) would not reuse them. Keys that an origin drops unseen by the list count as possible matches.

**Tests.** The cases `unmatched-after-merge-under-takedown` and `unmatched-in-merge-under-takedown`.

**Cost.** The next night reads all of its input. In the second case the count is a lower bound, and says so.
