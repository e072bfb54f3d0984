# A cut of the client fails an upload after 30 s

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** After a cut of 40 s, `submit` and `load --local` failed with "the client went away", whatever `--patience` said.

**Cause.** `JobQueue::is_abandoned` ends a load once its pin lapses, even if no job waits behind it.

**Not yet tried.** The load could be kept for its patience while no other job waits.

**Test.** The case `client-cut-fails-upload`, expected to fail.
