# The repeat of a stopped export refused its own files

Found by a tester, a model, in release 0.8.0.

**How it showed.** The client was killed while a node published. The same command then exited 1, and advised removing the finished export.

**Cause.** The node went on without its client, and removed the notes, so nothing told this target from an occupied one.

**Fix.** The notes are removed only while the client is connected. A try that finds them, and the target published under its id, succeeds and removes them. Folders do the same. A repeat after a success is still refused.

**Test.** `exports/repeat_of_stopped_export_fails`; `APublishedDraftIsResumedUntilItIsCleared`.

**Cost.** None.
