# `diff` forgot a takedown that one table had applied

Found by a tester, a model.

**How it showed.** `diff` of two tables printed a key that was taken down in one, once that table had had its next `submit`.

**Cause.** A reader was told only of the takedowns that its version had not applied, but the other side may still have those keys.

**Fix.** A comparison gets all takedowns in force, and its ETag covers them. The fault harness's model had the same mistake, and is now stricter.

**Test.** The case `takedowns/diff_of_tables_forgets_applied_takedown`.

**Cost.** A `diff` fetches longer lists.
