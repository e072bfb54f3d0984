# Reads of several tables with long takedowns do not end

Found by a later tester, a model, in [this fix](bug-takedown-starves-the-leader.md). **It is open.**

**How it showed.** Six tables had a takedown of 120,000 keys each, on nodes of 1 GiB. One `cat` of each had not ended after 60 s. One at a time they took 0.3 s, and on 0.6.0 all six took 1.4 s.

**Likely cause.** The leader keeps packed lists in a cache that holds two of the longest. Readers take turns, so each page misses, and the whole list is packed again.

**Test.** The case `takedown-lists-thrash-leader`, which is expected to fail.
