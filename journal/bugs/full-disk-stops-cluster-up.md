# A full disk stops `cluster up`

Found by a tester, a model.

**How it showed.** `cluster up` failed on a pid file, with a clear error (3 of 3).

**Cause.** `Process::save` needs a new block and draws on no reserve, and `down` has deleted the old pid files.

**Fix.** A pid file is renamed instead of deleted, and the next start writes over it in place. If the write still fails, the new process is ended, since `down` could not find it.

**Left.** A file system that copies on write needs a new block even so, and so does the first start after 0.6.0 stopped the cluster. Neither was tried.

**Test.** The case `full-disk-stops-cluster-up`, which failed before.

**Cost.** `run/` keeps a small `.old` file for each stopped process.
