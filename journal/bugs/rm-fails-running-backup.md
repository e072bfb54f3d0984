# Removing a table failed its running backup

A tester, a model, found it.

**How it showed.** After an `rm`, the backup failed at its last step with "there is no table".

**Cause.** It held the version, but asked for the takedowns and `--keep` by the table's name.

**Fix.** A table that is gone has no takedowns unless the leader lists some, and keeps the last backup's `--keep`.

**Test.** The case `rm-fails-running-backup`.

**Cost.** None.
