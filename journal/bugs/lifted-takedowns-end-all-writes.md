# Lifted takedowns filled the leader

Found by a tester, a model.

**How it showed.** After 2,499 takedowns that were all lifted, a cluster of `64M` refused every job.

**Cause.** No record of a takedown was ever dropped, since the next id was their count.

**Fix.** The next id follows the last. Lifted takedowns may take an eighth of the leader's share, and beyond that the longest lifted are dropped. The last of each name stays, to hold the count, so each name that ever had one still costs a record.

**Test.** The case `takedowns/lifted_takedowns_end_all_writes`.

**Cost.** `takedown list` no longer has every lifted takedown for ever.
