# A refused restore added takedowns

A tester, a model, found it.

**How it showed.** Beside an open append, a restore was refused by a guard, and yet put the backup's takedowns in force.

**Cause.** The client added them after an early check of the guards, which the leader skips while another job is ahead.

**Fix.** They take effect only with the commit; see [failed-restore-adds-takedowns](failed-restore-adds-takedowns.md).

**Test.** The case `refused-restore-adds-takedowns`.

**Cost.** As there.
