# A lost node failed a merge with a long removal list

Found by a tester, a model.

**How it showed.** A follower died or was paused in mid-merge, and the job failed with "the input changed between two readings of it" (5 of 5).

**Cause.** Each source decided by its own size whether to apply the list or leave it to the ranges. The lost share was sorted again in smaller pieces, which decided the other way, and so had other totals.

**Fix.** For shared and loaded input, the decision goes by the whole input's mean bytes a node. A node's own files are never regrouped, and decide as before.

**Cost.** Shared files count at their stored size, so origins leave the list to the ranges more often if they are compressed.

**Test.** The case `dead-node-fails-merge-with-removals`.
