# A range that grew by small appends was not split

Found by a tester, a model, in release 0.8.0.

**How it showed.** After 1,200 appends of 20 keys under one prefix, one range had 4.8 times the mean.

**Cause.** Each plan rounded its estimates to a hundredth of the mean, and the next began from those. Smaller growth was shared out among all ranges: a trace showed 428 KB for a range of 1.35 MB.

**Fix.** That of [shrunk-table-stops-splitting](shrunk-table-stops-splitting.md): estimates follow what was committed. A split still needs two new keys in the range, so a table that only ever gets one line at a time waits for a larger post or a merge.

**Test.** `tests/cases/nights/tiny_merges_never_split.py`.

**Cost.** The append that splits a range waits for its rewrite.
