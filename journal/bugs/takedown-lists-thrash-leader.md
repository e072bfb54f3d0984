# Reads of several tables with long takedowns do not end

Found by a later tester, a model, in [this fix](takedown-starves-the-leader.md).

**How it showed.** Six tables had a takedown of 120,000 keys each, on nodes of 1 GiB. One `cat` of each had not ended after 60 s. One at a time they took 0.3 s, and on 0.6.0 all six took 1.4 s.

**Cause.** The leader keeps packed lists in a cache that holds two of the longest. Readers take turns, so each page misses, and the whole list is packed again.

**Fix.** A list that is being read keeps its place for up to 10 s, and readers of others wait for room. In one run the six reads took at most 2.6 s. Packing each page on demand would need no cache, but would cost the leader a whole list for each reader again.

**Test.** The case `takedown-lists-thrash-leader`.

**Cost.** Readers of many long lists at once wait seconds for each other.
