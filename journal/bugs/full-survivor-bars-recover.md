# A survivor with a full disk bars `cluster recover` (open)

Found by a tester (a model).

**How it showed.** One of three hosts was lost, and another's disk with the cluster's folder was full. `recover` failed, and named that disk. Release 0.8.0 went on.

**Cause.** `recover` now [makes its gap in the revisions first](host-back-during-recover-undoes-it.md), which the survivors must store.

**Fix.** None was tried. Without the gap, a returning host can undo later revocations, which is worse. Keeping the claim in the data folder too would end it.

**Test.** `tests/cases/membership/full_survivor_bars_recover.py`, marked as open.

**Cost.** The operator must free some space there first.
