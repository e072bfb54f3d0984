# Counts tell a reader how many keys are hidden

A limit that a model took from the manual. **It is open.**

**How it shows.** With the read-only token, a table's count of keys, less the keys that it can read, is the number that are taken down. The counts of parts and of CDX pages tell roughly where.

**Cause.** Counts belong to the stored version, and a takedown changes no version.

**Fix.** None was built. [Hiding is not deleting](../hiding-is-not-deleting.md) closed the one way to spell a hidden key out, and weighed exact pages. Exact counts need each takedown looked up in every kept version and part, at each commit, or else a scan for each listing.
To deny counts to readers would break every client that divides a table by its parts. No key or reason is shown, and a `merge --remove` ends the difference.

**Test.** The case `counts-reveal-hidden-keys`, marked.
