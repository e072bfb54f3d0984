# Counts tell a reader how many keys are hidden

A limit that a model took from the manual. **It is open.**

**How it shows.** With the read-only token, a table's count of keys, less the keys that it can read, is the number that are taken down. The counts of parts and of CDX pages tell roughly where.

**Cause.** Counts belong to the stored version, and a takedown changes no version.

**Fix.** None was built. [Hiding is not deleting](../hiding-is-not-deleting.md) closed the one way to spell a hidden key out, and weighed exact pages. Exact counts need each takedown looked up in every kept version and part, at each commit, or else a scan for each listing.
To deny counts to readers would break every client that divides a table by its parts. No key or reason is shown, and a `merge --remove` ends the difference.

Exact counts in the list of parts would pass the case, and close nothing. The stored count is also in the job's report, the versions, the metrics, `/outback`'s count and the CDX pages. And counts that fell at each takedown would tell a reader who only polls the list when it came, how large it was and in which part, which now takes a scan. So the only whole fix is to withhold all of these from that token, which 0.8.0's manual grants it.

**Test.** The case `counts-reveal-hidden-keys`, marked.
