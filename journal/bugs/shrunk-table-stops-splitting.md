# A table that had shrunk stopped splitting

Found by a tester, a model, in release 0.8.0.

**How it showed.** After removals of seven eighths of the keys, new keys piled up in one range.

**Cause.** That of [growing-table-stops-splitting](growing-table-stops-splitting.md), and a second one, which showed when the first was mended: the estimates of the ranges' sizes knew nothing of removals.

**Fix.** At each commit, a range that was updated in place has its estimate scaled by its true text. A range of over 2.5 times the true mean is split, unless a first night would make it no smaller.

That took the largest range from 13.3 times the mean to between 2.9 and 3.7. Small ranges are never joined, so the mean stays far below a first night's, and that size was the floor. The floor is now half of it: 2.6 to 2.9 in eight runs.
The rest is the measure: the planner weighs front-coded bytes, and the case's new keys share a long prefix. No floor at all was rejected by a sum: each split lowers the mean, so a table that grows in one place would get ranges as the 0.8th power of its size.

**Test.** `tests/cases/nights/shrunk_table_stops_splitting.py`.

**Cost.** A table with many small ranges may get up to twice as many new ones. `growing-table-stops-splitting` ends with 440 as before. An estimate that 0.8.0 got wrong is only capped at the range's text.
