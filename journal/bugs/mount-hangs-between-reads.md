# A mount that hangs between two reads is never noticed

Found by a tester, a model, that tried the fixes.

**How it showed.** If a mount with many small `--local` files hung in mid-job, about one job in nine never ended.

**Cause.** `statfs` and `fstatfs` were not marked as calls that can hang.

**Fix.** They are, and so are the calls that sample a listing. That cost nothing that could be seen.

**More of the kind.** The tester read more unmarked calls: on repeated names, moved folders, lists of paths, a file's history and writers, read-ahead, and the closing of a file. One of them kept a `--shared-list` job from ever ending.
Each is marked now. One mark around each whole step would have called a long wait for S3 a hang. Only the list has a case: the FUSE server of the cases never holds up a `close`.

**Test.** The cases `mount-hangs-between-reads` and `mount-hangs-in-list-of-paths`.
