# A late node reads common files again if their reader has lost its mount

Found by a tester, a model, in [an earlier fix](late-node-doubles-replaced-files.md). It was never released.

**How it showed.** n0 had read a common folder for a `--local` job, which waited for n4. The cluster restarted, n0 without its mount, and the job committed every key twice (2 of 2).

**Cause.** A new leader has no samples, so it has the first nodes list again. It took whatever they found, even nothing, and so n4's files seemed its own.

**Fix.** For a new leader, such a node must first find the files that it listed at the start. Otherwise the job fails and names them.

**Rejected.** To ask the nodes that had left the files to n0, since there may be none. To store a few samples, which misses a partial overlap.

**Test.** The case `late-node-doubles-files-of-unmounted-node`.

**Cost.** If the leader changes while a job waits for a late node, files that have been read must still be in place when that node returns. It takes up to 2 KB a node.
