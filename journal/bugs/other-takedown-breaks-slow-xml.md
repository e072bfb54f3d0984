# Any takedown broke off slow XML answers

Found by a model that tested [the fix for spooled look-ups](spooled-lookup-outlives-takedown.md), which caused it.

**How it showed.** A takedown of keys that the table lacked broke off every `/outback?q=` answer that a slow client was still reading.

**Cause.** The answer was made again and compared after any takedown, and it has the current second in it, so the two never agreed. `closest=now` could differ likewise.

**Fix.** The read's own watch hears only of takedowns within its bounds, and an answer's "now" is the moment at which its request came.

**A failed first step.** With the read's own watch kept, the case still failed. That watch called back into the object that words `/outback` answers, which was gone by then. Its callback is now that of the response itself.

**Test.** The cases `other-takedown-breaks-slow-xml` and `near-takedown-breaks-slow-xml`.

**Cost.** None known. Not timed.
