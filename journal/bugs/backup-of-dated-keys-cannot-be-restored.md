# Empty spans piled up until a restore was refused

A tester, a model, found it.

**How it showed.** A table whose keys start with a date gained 277 empty spans a night. After 27 nights its own cluster lacked the memory to restore it.

**Cause.** An emptied span got a new, empty chain, which never wore out, and each span becomes a range.

**Fix.** A row of spans with under a quarter of a mean range each starts anew, if that at least halves their number. New spans are not cut at empty ranges. A restore joins rows of empty spans too, for the places that release 0.8.0 has left.

**Test.** The case `backup-of-dated-keys-cannot-be-restored`, and `SpanPlan.ARowOfNearlyEmptySpansIsJoinedOnce`.

**Cost.** The keys of the joined spans are written again. A span is joined one night after it was emptied.
