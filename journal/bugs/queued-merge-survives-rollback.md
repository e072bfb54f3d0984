# A queued `merge` committed across a `rollback` or `rm`

**Found by** independent testing of 0.6.0, by a model. It added its keys to the rolled-back version, or to a new table of that name.

**Cause.** The guard compared with the base, which is chosen only when the job starts.

**Fix.** The write that removes or rolls back a table also marks the records of its open jobs, uploads included. A marked merge fails.
One test relied on the bug, to get a removal list that was cut for another version than the base. It now gets that from a `submit` ahead of the merge.

**Test.** `tests/cases/nights/queued_merge_survives_rollback.py`, and `tests/test_conditions.py`.

**Cost.** Two new fields in a record. A merge also fails if its table is rolled back and then forward again.

**A tester's try at this fix.** An HTTP merge that is still within its first MiB commits across a rollback. It has not been submitted by then, which the manual now says; nothing was changed.
