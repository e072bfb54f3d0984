# A delta that is put back over its rewritten file counts as a copy

Found by a later tester, a model. **It is open.**

**How it showed.** A backup from just after a merge was copied back once the deltas had been rewritten whole. The node deleted their parents. `verify` exited 0 and `at_risk` was 0, but after one machine was lost `cat` failed.

**Likely cause.** `is_news` compares only the digest, which a delta shares with its whole form, so the node misses that the file now has a parent.

**Test.** The case `backup-over-flattened-file`, which is expected to fail, and can miss.
