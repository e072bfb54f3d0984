# A large sorted CDX answer gave lines that were taken down

Found by a model that tested [the fix for downloads](download-outlives-takedown.md).

**How it showed.** Slow clients of 8 MB answers with `sort=reverse` or `closest` got a line three seconds after its takedown.

**Cause.** Up to 2 MiB of lines were gathered and then written with no further look. Each stretch also had a new guard, which was blind for its first 32 KiB.

**Fix.** A search has one guard, which [looks by time](waiting-read-misses-takedown.md). If takedowns change while gathered lines wait, the rest are read again. To keep each line's key beside it would have doubled the passes.

**Test.** The case `sorted-answer-outlives-takedown`.

**Cost.** One more pass for each change of takedowns within the query's bounds. Not timed.
