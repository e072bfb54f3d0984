# A rollback of an old table ended all its writes

Found by a tester, a model.

**How it showed.** Once rollbacks had discarded 4.2 million appended versions, every job on the table failed with "a set of ids is too large".

**Cause.** The set of undone versions is stored as stretches, but each commit listed its numbers one by one, which is refused beyond 2^22.

**Fix.** The code works on the stretches. The stored form is the same, so a table that 0.8.0 left unwritable takes writes again.

**Test.** The case `appends/rollback_of_old_table_ends_all_writes`. `versions_test.cpp` has the rule.

**Cost.** None.
