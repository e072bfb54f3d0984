# Removed keys stayed on the disks

A limit that a model took from the manual. **It is partly open.**

**How it showed.** After `merge --remove --keep 1`, the keys stayed in the table's files until an eighth of their range was removed or a third added. In a table that changes little, that was never.

**Cause.** A removal is a delta on top of a whole file, which was rewritten only once that paid for itself.

**Fix.** A whole file that is a week old is also due once every kept version has removed any key above it. After two weeks the rewrite no longer waits for an idle node. The age is the file's own, so it outlasts restarts, and a wrong clock only moves the rewrite.
To rewrite at once would make each `/delete` of one capture rewrite a range on two nodes.

**What is left.** The keys stay for that week or two. They stay longer in two cases: if the kept versions rest on different merges of the same deltas, until the next version, since rewriting each would store the range twice; and if they were added by a small delta, while others need the bundle that holds it.
`submit --from-scratch --keep 1` clears them at once.

**Test.** The case `removed-keys-stay-for-good` and `compaction_test.cpp`. The case `removed-keys-stay-on-disk` shows the delay, and is marked.

**Cost.** A range that loses keys all the time is rewritten once a week, in the background and without traffic. After the upgrade, each older range with removed keys is rewritten once.
