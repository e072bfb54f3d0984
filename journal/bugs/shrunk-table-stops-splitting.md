# A table that had shrunk stopped splitting

Found by a tester, a model, in release 0.8.0. **It is only partly fixed.**

**How it showed.** After removals of seven eighths of the keys, new keys piled up in one range.

**Cause.** That of [growing-table-stops-splitting](growing-table-stops-splitting.md), and a second one, which showed when the first was mended: the estimates of the ranges' sizes knew nothing of removals.

**Fix.** At each commit, a range that was updated in place has its estimate scaled by its true text. A range of over 2.5 times the true mean is split, unless a first night would make it no smaller.

The largest range fell from 13.3 times the mean to between 2.9 and 3.7, against the 2.5 that is promised. By reading, small ranges are never joined, and none is cut below the size of a first night.

**Test.** `tests/cases/layers/shrunk_table_stops_splitting.py`.

**Cost.** None. An estimate that 0.8.0 got wrong is only capped at the range's text.
