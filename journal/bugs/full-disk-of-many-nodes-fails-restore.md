# One machine's full disk failed a restore

A tester, a model, found it.

**How it showed.** With eight nodes on a full disk, a restore sometimes failed with "No space left".

**Cause.** Failures were remembered by node, so a range could try six nodes of one machine, which ends a job.

**Fix.** A failure counts against the node's whole machine. A fetch or a copy goes to a node with the fewest, and waits if that one is resting.

**Test.** The case `full-disk-of-many-nodes-fails-restore`.

**Cost.** None.
