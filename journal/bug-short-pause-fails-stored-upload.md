# A short pause of two nodes fails an upload that is wholly stored

Found by a later tester, a model, in [this fix](bug-uploads-were-never-repaired.md). **It is open.**

**How it showed.** Two nodes that shared a chunk were paused for 12 s, and the input ended meanwhile. `submit` exited 1. 0.6.0 waited, and committed.

**Likely cause.** `JobQueue::accept` now counts an upload's copies, and fails at once if no holder of a chunk is up. The client does not wait and offer again.

**Test.** The case `short-pause-fails-stored-upload`, which is expected to fail, and can miss.
