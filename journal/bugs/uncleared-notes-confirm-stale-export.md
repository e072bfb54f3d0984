# Notes that could not be cleared confirmed a stale export

Found by a tester, a model, who tested [a related fix](left-note-confirms-stale-export.md).

**How it showed.** S3 refused all requests once a view's export had put `_SUCCESS`. The export exited 0. After an append, the same command exited 0 too, and left the old lines.

**Cause.** Notes that stay mean that no client was told of the success, but a failure to clear them was only logged.

**Fix.** After such a failure the step succeeds only if a listing shows that none of its notes is left. Otherwise the export fails, and the same command finishes it, as after a crash. A folder has no earlier tries of other contents, so nothing changes there.

Asking only that one needed note be gone would fail less often, but a late PUT could bring that note back.

**Test.** The case `uncleared-notes-confirm-stale-export`.

**Cost.** An export to S3, also of a table, exits 1 with all its files in place if its notes cannot be deleted. If only some were, the repeat [may refuse the target](repeat-fails-while-notes-are-cleared.md). Not timed.
