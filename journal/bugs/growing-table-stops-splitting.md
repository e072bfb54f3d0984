# A table that grew in one place stopped splitting

Found by a tester, a model, in release 0.8.0.

**How it showed.** After 30 nights of keys by date, one range had 83 times the mean, and got all new keys.

**Cause.** A plan could have only twice the ranges that a first night would choose. At that number nothing was cut, however large.

**Fix.** Only the byte bound and the leader's memory limit the number. Pieces have the size that a first night would give them, so the number grows with the logarithm of the table: the case ends with 440 ranges, the largest with 1% of the table. Small neighbours are not joined, since that would send their keys again.

**Test.** `tests/cases/nights/growing_table_stops_splitting.py` and `UpdatePlanTest.ATableWithTooManyRangesStillSplitsALargeOne`.

**Cost.** Such a table has more ranges.
