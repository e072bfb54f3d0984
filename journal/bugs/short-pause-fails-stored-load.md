# A short pause of two nodes failed a `load` that was wholly stored

Found by a tester (a model).

**How it showed.** Two nodes that shared a chunk were paused for 40 s as a `load --local --patience 10m` ended. It failed at once.

**Cause.** [The wait for such nodes](short-pause-fails-stored-upload.md) took its patience from the job's description, and a dataset has none.

**Fix.** Every `load` has its `--patience` from the start, also one of the client's own files.

**Test.** The case `short-pause-fails-stored-load`.

**Cost.** If both holders are gone for good, a load fails only after `--patience`.

A second tester found it too; its case is `load-fails-on-short-pause`.
