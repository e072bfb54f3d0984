# A full disk stops `cluster up`

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** `cluster up` failed on a pid file, with a clear error (3 of 3).

**Cause.** `Process::save` needs a new block and draws on no reserve, and `down` has deleted the old pid files.

**Test.** The case `full-disk-stops-cluster-up`, expected to fail.
