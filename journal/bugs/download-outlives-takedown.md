# A download gave keys that were taken down after it began

The manual of 0.8.0 stated it as a limit, and a review by a model listed it.

**How it showed.** A slow `cat`, `diff` or HTTP download gave such keys for as long as it lasted.

**Cause.** A read took its takedowns once, when it opened its table.

**Fix.** A read that is not cached asks the leader or a keeper about once a second whether they have changed (`src/client/reading/takedown_watch.h`). It fails if it then comes to a hidden key, so a takedown of other keys costs it nothing. Leaving the key out was rejected, since the table never had that answer.

It left [reads that nobody answers](cut-off-download-outlives-takedown.md) and [exports](export-outlives-takedown.md).

**Test.** The case `download-outlives-takedown`.

**Cost.** A short call each second for each long read, and a count for each key. Not timed.
