# A growing file fails a `--local` job that waits for a node

Found by a tester, a model, in [an earlier fix](late-node-doubles-replaced-files.md). It was never released.

**How it showed.** On FUSE, a crawler began the next night's file on a node that had sorted its input. The job failed when the late node returned (4 of 4).

**Cause.** The first nodes list again for their samples. On FUSE a sample opens its file, which fails if that has grown.

**Fix.** Such a file gives no sample. If it is part of the job, its sort fails.

**Left.** A match that cannot be listed at all, such as a new dangling link, still fails the job by name.

**Test.** The case `new-file-fails-waiting-local-job`.

**Cost.** None.
