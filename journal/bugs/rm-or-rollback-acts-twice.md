# One `rm` or `rollback` acted twice

**Found by** independent testing of 0.6.0, by a model. The leader died before its reply, 70 other removals followed, and the client's own retry removed a table that had been made anew.

**Cause.** The leader remembered the last 64 request ids, and took any other for new.

**Fix.** The client first takes a *ticket*, the number of removals and rollbacks so far, and sends it with every try (`src/leader/table_changes.cpp`). The leader remembers 1,024 ids, and how many it has forgotten.
A request whose ticket is older than what it remembers may have been carried out, so it is refused, and says so.

Two other ways were dropped on paper. Remembering ids for a time needs clocks that agree, and has no limit on memory. Naming the version to remove acts once,
but cannot tell a retry from a lost race, so every retry would have to fail.

**Test.** `tests/cases/jobs/rm_or_rollback_acts_twice.py`, and `TableChangesTest.ARepeatNeverActsAgainHoweverManyCameBetween`.

**Cost.** One more round trip, and up to 8 KB written to the catalogue, for each `rm` and `rollback`. New fields in two messages and one record.
