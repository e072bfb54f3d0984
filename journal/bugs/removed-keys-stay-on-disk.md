# Removed keys stayed on the disks

A limit that a model took from the manual.

**How it showed.** After `merge --remove --keep 1`, the keys stayed in the table's files until an eighth of their range was removed or a third added. In a table that changes little, that was never.

**Cause.** A removal is a delta on top of a whole file, which was rewritten only once that paid for itself.

**Fix.** A whole file is also due once it is a minute old and every kept version has removed any key above it. Such a *purge* does not wait for an idle node. The age is the file's own, so it outlasts restarts.
Purges take at most a fiftieth of a node's time, after a first minute's worth, and the oldest files go first. So steady `/delete`s cannot have a node rewrite its files all day, and merges of deltas go on while purges wait.

A key that a small job added shares a *bundle* with that job's deltas for other ranges, and stayed for as long as any of those. So once a minute a node gives the members of a bundle that has lost one a new file.

The first fix bounded that cost by waiting until the file was a week old. Removed keys then stayed for a week or two, however little their rewrite would have cost.

Two testers, models, found that the second fix often failed in a file's first minute. Its age also lifted the rule that no merge passes the lowest removal, so the next version's delta was merged with it, and the kept versions held each other up. The age now delays only the rewrite, which can cost readers one more layer.

**What is left.** The keys stayed longer if the kept versions [rested on different merges](kept-versions-hold-removed-key.md) of the same deltas.

**Test.** The cases `removed-keys-stay-on-disk`, `removed-keys-stay-for-good`, `removed-key-stays-in-bundle`, `removed-keys-stay-in-bundle`, `removed-keys-stay-after-next-merge` and `append-keeps-removed-keys-on-disk`, and `compaction_test.cpp`.

**Cost.** A range that loses keys every night is rewritten every night, in the background and without traffic. After the upgrade, each older range with removed keys is rewritten once. Not timed.
