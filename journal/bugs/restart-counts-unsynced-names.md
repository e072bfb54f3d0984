# A restarted node counted files whose names were not yet durable

A tester (a model) suspected it from the code, and it was then reproduced.

**How it showed.** A node was killed between the rename of a repaired copy and its folder's sync. It started again and listed the copy, so the table counted as mirrored. After a power cut and the loss of the other holder, the table could not be read.
In the same way a keeper lost its whole log, with writes that it had confirmed after the restart.

**Cause.** A start took what the folders list for durable. After a kill, that includes renames which are only in the page cache.

**Fix.** A node syncs its folder, `catalog`, `data` and each job's folder as soon as it holds the lock. An export that finds itself published already syncs the target's parent.

**Test.** The fault cases `unsynced_repaired_copy` and `unsynced_keepers_log`. Both failed before. The export has no test.

**Cost.** One sync for each job's folder at a start. It was not timed.

**Not done.** `syncfs` would cover more, but waits for every other writer on the file system. So the contents of files that an operator copies in while the node is stopped are not synced. The cluster's folder [now is](power-cut-empties-copied-folder.md).
