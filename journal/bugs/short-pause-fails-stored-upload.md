# A short pause of two nodes fails an upload that is wholly stored

Found by a later tester, a model, in [this fix](uploads-were-never-repaired.md).

**How it showed.** Two nodes that shared a chunk were paused for 12 s, and the input ended meanwhile. `submit` exited 1. 0.6.0 waited, and committed.

**Cause.** `JobQueue::accept` now counts an upload's copies, and fails at once if no holder of a chunk is up. The client does not wait and offer again.

**Fix.** While some node is down, the leader says that a chunk has no holder, and the client offers its job again each second, for all of `--patience`. A `load` [got this later](short-pause-fails-stored-load.md).

**Test.** The case `short-pause-fails-stored-upload`.

**Cost.** If both holders are gone for good, the upload fails only after `--patience`.
