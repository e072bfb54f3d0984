# A cut of the client fails an upload after 30 s

Found by a tester, a model, that tried the fixes.

**How it showed.** After a cut of 40 s, `submit` and `load --local` failed with "the client went away", whatever `--patience` said.

**Cause.** `JobQueue::is_abandoned` ended a load once its pin lapsed. A paused client met the same.

**Fix.** A load's record has its patience. A client whose connection stays open, or that a new leader has yet to hear, gets all of it. One that has hung up is given up as before. An upload over HTTP yields after 30 s to a job that waits for it, since its node may hang while the sender tries another.

That left three gaps: [a new leader](new-leader-drops-paused-upload.md), [a cut that resets connections](rejecting-cut-fails-upload.md) and [the upload's base](paused-upload-loses-its-base.md).

**Cost.** If the client's host dies without closing its connections, later jobs of the table wait for `--patience`, or for `job cancel`. One more field in a job's record.

**Tests.** The cases `client-cut-fails-upload` and `paused-client-loses-upload`.
