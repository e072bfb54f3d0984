# An etcd member that was given back could not rejoin

Found by a tester (a model).

**How it showed.** An added host took a member and could not bind its port. The former member then stayed out for good.

**Cause.** The undo put back the entry with its old revision, so etcd's own note of the members looked newer than the file.

**Fix.** The entry gets the new revision.

**Test.** `tests/cases/catalogue/undone_move_bars_etcd_members.py`.

**Cost.** None.
